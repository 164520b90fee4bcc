# Bug 114: A child preceded its parent if a span ID lacked its leading zero

Found by the independent test of traces, run by a model.

**Symptom.** A callee that logs `uber-trace-id` was a second root.

**Cause.** Span IDs were compared byte by byte.

**Fix.** Timelines and first errors compare them without leading zeros.

**Test.** `a_span_id_is_equal_with_and_without_leading_zeros`.

**Cost.** None.
