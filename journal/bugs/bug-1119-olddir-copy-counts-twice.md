# Bug 1119: a copy in an olddir elsewhere counts twice

- **Found by** the independent test of edits and copies, run by a model.
- **Symptom.** A small log with times of day counted twice after logrotate's `copy` to `archive/app`, where it also had no access group. A large copy did if a listing had seen its start.
- **Cause.** The fix of bug 1102 tested only the last directory's name, also for text with times. That of bug 1101 never compared two known files again.
- **Fix.** Any directory that the source's path lacks can name an archive, and text with times needs none. A dropped copy stays one when it is compressed. Known files are compared once they share 64 KiB with times.
- **Test.** `small_copy_in_an_olddir_elsewhere_adds_nothing` and `large_copy_in_an_olddir_elsewhere_adds_nothing_although_its_start_was_listed` in crates/logfiles/tests/files/lookalikes.rs.
