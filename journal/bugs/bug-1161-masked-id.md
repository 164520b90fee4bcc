# Bug 1161: a mask joined unrelated requests

**Found by** the independent test of parsing, run by a model.

**Symptom.** `[xxxxxxxx]` was a trace ID.

**Cause.** Letters that are not pronounceable were taken for random.

**Fix.** A value of only runs of `x`, with an optional prefix such as `req-`, is a placeholder.

**Test.** `a_masked_id_is_none`.

**Cost.** None.
