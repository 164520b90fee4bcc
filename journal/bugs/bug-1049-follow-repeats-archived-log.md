# Bug 1049: `--follow` repeats an archived log

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A rotation's lines got new IDs after its `olddir` was unreadable for seconds, or after it was copied there.
- **Cause.** Its identity was dropped, as in bugs 1043 and 999.
- **Fix.** Theirs.
- **Test.** `an_unreadable_directory_is_a_gap_for_the_group_of_a_file_that_moved_there` in crates/logfiles/tests/files/access.rs, and `undated_rotation_that_is_shifted_by_copying_keeps_its_id` in crates/logfiles/tests/files/lookalikes.rs.
- **Second symptom.** A log that was copied or compressed while it was unreadable lost its ID and write times, and so did a copy whose source became unreadable.
- **Second fix.** A vanished generation's identity waits in the state while its stream has an unreadable file that is new enough to hold it. Only such a file, or one with its exact modification time, can take it over, so a later run with the same text does not. A copy of an unreadable file is listed under that file's ID. An unreadable file keeps its fingerprint.
- **Measured.** Streams of 150 whose IDs changed in a random test of file operations with `chmod`, for f0cb4ee, before this fix and after it: 0, 13 and 0 with dates, and 59, 23 and 2 without dates or copies.
- **Cost.** The state keeps the first KiB of such a generation while it waits.
- **Third fix.** A new copy of an unreadable file also takes its ID if it has 64 KiB, keeps its name in an `olddir`, or is an archive with the same size, start and end. With a readable source, the first two are copies too. An archive of an unreadable plain file is decoded once to compare its end.
- **Test.** `log_that_is_copied_while_unreadable_keeps_its_id`, `later_run_does_not_take_the_id_of_an_unreadable_rotation`, `copy_stands_in_for_its_unreadable_source` and `new_copy_of_an_unreadable_undated_log_or_large_archive_has_its_id` in crates/logfiles/tests/files/undated.rs.
