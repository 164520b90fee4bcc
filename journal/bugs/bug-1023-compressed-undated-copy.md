# Bug 1023: an archived copy of an undated log counts twice

- **Found by** the independent test of the later fixes to rotation, run by a model.
- **Symptom.** With logrotate's `copy` and `compress`, each line of a small undated log was returned once more for each rotation. So it was after `cp job.log.1 old/`.
- **Cause.** Such text can recur, so it was a copy only if it was a plain file made from the live one.
- **Fix.** It is one too if it is compressed or keeps its name in an `olddir`, its source has not been written since, and no generation that has just vanished explains it.
- **Failed attempt.** The same rule for any higher number. It dropped `job.2.log` beside an equal `job.1.log`, which two workers or runs write.
- **Left.** Two states are ambiguous, and count as two runs: a live file that has grown before the agent first sees its compressed copy, which `copytruncate` and a repeated banner give too, and a listing between `cp job.log.1 job.log.2` and the next step. So does a copy of a rotation that one listing first sees together with its source, and a copy of an archive.
- **Test.** `known_issue_1023_copy_that_precedes_the_first_listing_adds_nothing`, `compressed_copy_of_a_live_log_adds_nothing`, `archived_copy_of_a_rotation_adds_nothing_and_takes_over_its_times` and `late_archive_of_an_earlier_run_is_no_copy` in crates/logfiles/tests/files/undated.rs.
- **Later fix.** A rotation and an equal file of its name in an `olddir` are one log if their modification times agree to the nanosecond, as after `cp -p`, `ln` or `gzip`. `archived_copy_with_the_exact_time_of_its_source_adds_nothing` tests it. A plain `cp` leaves the same files as two equal runs between which an `olddir` was configured.
- **Last fixes.** That plain `cp` still counts twice, but a query with matches in both files has a gap (`matches_in_both_a_file_and_its_possible_copy_are_a_gap`). A last timestamp that is its line's write time in the source proves a copy of a log with a long banner in its own stream (`compressed_copy_of_a_log_with_a_banner_adds_nothing_after_that_has_grown`). Equal files under two numbers get no gap, since each job with constant output leaves them.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. One name or a contrary order is ambiguous, and the rest is assumption A2. `undecidable_pair_is_flagged_until_repeats_decides_it` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `known_issue_1023_copy_that_precedes_the_first_listing_adds_nothing` and `archived_copy_of_a_rotation_adds_nothing_and_takes_over_its_times`. The list of bugs names `recorded/manual_copy_of_undated_log_counts_twice.py`.
