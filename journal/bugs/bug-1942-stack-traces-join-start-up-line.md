# Later stack traces joined a start-up line

- **Found by** the independent test with real software, run by a model.
- **Symptom.** 13 exceptions over 52 minutes were one `info` event at the start of the server.
- **Cause.** Only a pause of 5 minutes ended a dated event.
- **Fix.** That of 1953 separates them from each other, and a pause of 2 s before a stack trace separates the first from the record. Without that evidence the level is undecided. See [the design](../design/stack-trace-extent.md).
- **Cost.** That of 1736.
- **Test.** `stack_trace_that_is_written_after_a_record_has_its_own_time` in crates/storage/tests/rotation/undated.rs.
