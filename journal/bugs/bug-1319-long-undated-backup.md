# Bug 1319: the backup of a long undated log counts twice

- **Found by** the independent test of the later fixes, run by a model.
- **Symptom.** After `touch` or a replacement of the live file, it and its equal backup both counted. It was never released.
- **Cause.** The fix of 1296 let the backup succeed the vanished generation, and the live file count as a new run.
- **Failed attempt.** Exceptions for a replaced live file, `.bak` and `cp -p` passed the finder's script, but could not cover a plain `cp` from the rotation.
- **Fix.** That attempt at 1296 is undone. Its later fix keeps a known backup a copy.
- **Test.** `backup_of_a_long_log_adds_nothing_after_that_is_rewritten` in crates/logfiles/tests/files/undated.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `backup_of_a_long_log_adds_nothing_after_that_is_rewritten`.
