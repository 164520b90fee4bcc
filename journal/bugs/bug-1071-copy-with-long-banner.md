# Bug 1071: a copy with a long banner counts twice

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A log under 64 KiB with 2 KB of undated text before its dated lines counts twice after `cp`.
- **Cause.** Only the first KiB is searched for dates.
- **Failed attempt.** Searching the first 64 KiB of a file that repeats another. It caused bugs 1092 and 1097, which lose lines and are worse, so it was undone. A listing does not parse formats, and so cannot tell a timestamp from a date that a job's output mentions.
- **Second failed attempt.** A new file's last timestamp proved a copy if it was the time at which the source got that line, within 10 s in some zone. It caused bug 1380, which loses lines, and was undone for files of different streams.
- **Test.** `known_issue_1071_dated_lines_after_a_long_banner_prove_a_copy` in crates/logfiles/tests/files/lookalikes.rs.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. Under a rotation's name, the source's parser finds the timestamps after the banner, and the copy adds nothing. Under another log's name it is ambiguous. `dated_copy_under_a_rotations_name_adds_nothing_also_after_a_long_banner` and `equal_output_of_another_instance_counts_and_is_flagged_if_it_has_timestamps` test it.
- **Former tests.** Commit 2712abe2 replaced or removed `known_issue_1071_dated_lines_after_a_long_banner_prove_a_copy`.
