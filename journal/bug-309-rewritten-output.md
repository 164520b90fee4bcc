# Bug 309: rewritten output

- **Found by** the independent test of log files, run by a model.
- **Symptom.** A log that was rewritten with the same text kept yesterday's time.
- **Cause.** The new content took over the old write history.
- **Fix.** Undated content that is written again at its path is a new generation. `touch` is told apart by its access time. The first attempt failed, because the search across streams gave the ID back by inode. Cost: an edit that keeps the length dates an undated file anew. Left: a rewrite that also adds text looks like an append.
- **Test.** `rewritten_output_has_a_new_write_time` in crates/logfiles/tests/files/identity.rs.
