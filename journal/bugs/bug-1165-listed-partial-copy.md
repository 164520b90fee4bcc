# Bug 1165: a copy that is listed unfinished counts twice

- **Found by** the independent test of the changes since f0cb4ee, run by a model.
- **Symptom.** A long log without a time in its first KiB counted twice if a listing saw the first 4 KiB of its copy in an `olddir` with a neutral name.
- **Cause.** That start got an ID as another instance's output, and two known undated files are not compared.
- **Fix.** A file that was written within 5 s, ends at a multiple of 4 KiB and repeats the start of a log of 64 KiB or more is an unfinished copy.
- **Cost.** So is another instance's equal output under a rotation's name, for 5 s after a buffered write.
- **Test.** `unfinished_copy_of_a_long_undated_log_in_an_olddir_adds_nothing` in crates/logfiles/tests/files/lookalikes.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `unfinished_copy_of_a_long_undated_log_in_an_olddir_adds_nothing`.
