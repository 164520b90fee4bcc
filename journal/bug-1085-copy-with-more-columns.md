# Bug 1085: a copy with further columns or IDs is a `certain` repetition

**Found by** the independent test of parsing, run by a model. **It is open.**

**Symptom.** One record matches `times 2` if one handler writes `shop retrying` and the other `shop 812 140213 retrying`, or if only one adds the trace ID to the request ID.
So does one whose values are spelled differently, such as `1.5s` and `1500000000`.

**Cause.** Plain columns are part of the message, whose words are compared from the end. A node looks for copies before the links are known, and so only among events with one primary ID.

**Considered, and not tried.** Skipping numbers that only one line has would also make `attempt failed` a copy of `attempt 2 failed`. The last widening of this comparison caused bug 1083.
Comparing after the link rounds needs a further reply from each node.

**Tests.** `known_issue_1085_copy_with_a_numeric_column_is_a_repetition` and `known_issue_1085_copy_without_the_trace_id_is_a_repetition`, which are expected to fail.
