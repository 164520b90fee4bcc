# Bug 1085: a copy with further columns or IDs was a `certain` repetition

**Found by** the independent test of parsing, run by a model.

**Symptom.** One record matched `times 2` if one handler wrote `shop retrying` and the other `shop 812 140213 retrying`, or if only one added the trace ID to the request ID.
So did one with `1.5s` and `1500000000`.

**Cause.** Plain columns are part of the message, whose words are compared from the end. A node looks for copies before the links are known, and did so only among events with one primary ID.

**Fix.** One line may have one further run of numbers before the common end, or of any words if both timestamps have a fraction. A duration equals its number of nanoseconds.

**Tests.** `copy_with_more_columns_is_no_certain_repetition` and `copy_with_a_duration_in_nanoseconds_is_no_certain_repetition`.

**Cost.** `attempt failed` and `attempt 2 failed`, in two files and at one time, are only a `possible` repetition.

**Later.** `shop retrying` and `views retrying` may be one record or two, with the same bytes. [Copies of one record](../design/copies-of-one-record.md) replaced the comparison of words.

**The copy without the trace ID.** Comparing all simultaneous events of different ID fields caused bugs 1192 and 1202, and was undone. A node now compares the newest 4,096 of them, only if they share an ID and both have a message,
and assumes no copy past that limit. Test: `copy_without_the_trace_id_is_no_certain_repetition`. It costs the count round a read of those events.
