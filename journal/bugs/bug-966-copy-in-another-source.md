# Bug 966: a copy that another source reads

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** `copytruncate` from `secure` to `secure-202701` returned each line twice, and then left them in the default group.
- **Cause.** A copy had to be in the same source, so it got an ID of its own.
- **Fix.** It may be in another source if it is in the same directory and has a derived name.
- **Test.** `copy_that_another_source_reads_takes_over_the_id` in crates/logfiles/tests/files/lookalikes.rs.
