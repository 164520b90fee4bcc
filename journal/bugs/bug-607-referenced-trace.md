# Bug 607: a line also counted in the trace that its `linked_trace_id` named

**Found by** the independent test of parsing, run by a model.

**Symptom.** Two requests with one retry each matched `times 2`.

**Cause.** The singular name was in the table of lists.

**Fix.** It ranks last, as do IDs in objects such as `original` and `err`. Lists are unchanged.

**Test.** `a_line_is_not_in_a_trace_that_it_refers_to`, in crates/formats/tests/formats.

**Cost and attempts.** None beyond the index rebuild.
