# Bug 1102: another directory hides an undated log

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** Of two instances' equal undated logs in two directories, one was dropped if its name had a number or a date.
- **Cause.** A rotation's name counted as evidence in any directory.
- **Fix.** For undated text under 64 KiB it counts only beside the source, in its subdirectory, or in a directory that is named like an archive.
- **Cost.** Such a copy in an `olddir` elsewhere with a neutral name counts twice until its source is truncated.
- **Test.** `undated_text_in_another_instances_directory_is_no_copy` in crates/logfiles/tests/files/lookalikes.rs.
