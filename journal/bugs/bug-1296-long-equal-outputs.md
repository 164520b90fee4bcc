# Bug 1296: long equal outputs of a job count once

- **Found by** a model, in the output of an earlier random test of rotation policies, which compared releases and hid the faults that both had.
- **Symptom.** Of a job's runs with the same 64 KiB or more of undated text, only one was searched. Results were `complete`.
- **Cause.** From that length, equal bytes in one stream proved a copy.
- **Failed attempt.** Equal undated files were separate runs if each was the live file, a known generation, or the successor of one. With a listing after each step, 0 of 220 random cases were wrong instead of 26.
  It caused bug 1319 and was undone: a log that is copied back from its rotation leaves the same files as a new run.
- **Fix.** Text without event times in its first 64 KiB is two runs if both files are known generations, or if the one with the later name was modified later and neither was seen as a copy. Equal modification times, `.bak`, and a known backup of a rewritten live file still mean a copy, which covers bug 1319.
  A plain `cp` from a rotation to the live file cannot be told from a run. So a query that has matches in both files gets a gap, unless the agent saw the later one grow slowly.
- **Measured.** The real logrotate in 11 modes, with 7 kinds of output, 4 runs each. Wrong cases of 77, before and after: 27 and 0 with a running agent, 28 and 7 with one that starts after the third run, 28 and 6 with one that is down during each rotation. No case that was right became wrong.
- **Cost.** That gap, also for a job that really writes such text twice, each time within a second. A log that is later copied back without `-p` counts twice (bug 1379). A comparison reads 64 KiB more.
- **Left.** A run that ends within 2 s of the rotation, with no listing between them (bug 1379). Files that no listing saw as separate generations, if the later run has the older name, or is longer and is compressed or was truncated in place. `cp job.log.1 job.log.2` and logrotate's `copy` leave the same files.
- **Tests.** `long_equal_outputs_that_precede_the_first_listing_each_count`, `long_equal_outputs_keep_their_ids_at_each_step_of_a_rotation`, `copies_of_a_long_log_count_once_also_after_its_truncation` and `known_issue_1296_long_equal_outputs_under_ascending_numbers_each_count` in crates/logfiles/tests/files/undated.rs, and `matches_in_both_a_file_and_its_possible_copy_are_a_gap` in crates/storage/tests/rotation/undated.rs.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. Length no longer proves a copy. A contrary order is ambiguous. `undecidable_pair_is_flagged_until_repeats_decides_it` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `known_issue_1296_long_equal_outputs_under_ascending_numbers_each_count`.
