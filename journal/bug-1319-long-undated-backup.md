# Bug 1319: the backup of a long undated log counts twice

- **Found by** the independent test of the later fixes, run by a model.
- **Symptom.** After `touch` or a replacement of the live file, it and its equal backup both counted. It was never released.
- **Cause.** The fix of 1296 let the backup succeed the vanished generation, and the live file count as a new run.
- **Fix.** A new live file succeeds it first. A file such as `a.log.bak`, or one with the other's modification time, is no separate run.
- **Cost.** Issue 1296 still applies if a run is copied or compressed, and the next is written, between two listings. A log that is copied back from its rotation without `cp -p` looks like a new run, and counts twice.
- **Test.** `backup_of_a_long_log_adds_nothing_after_that_is_rewritten` in crates/logfiles/tests/files/undated.rs.
