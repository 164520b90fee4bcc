# Bug 1296: long equal outputs of a job count once (open)

- **Found by** a model, in the output of an earlier random test of rotation policies, which compared releases and hid the faults that both had.
- **Symptom.** Of a job's runs with the same 64 KiB or more of undated text, only one was searched. Results were `complete`.
- **Cause.** From that length, equal bytes in one stream proved a copy.
- **Failed attempt.** Equal undated files were separate runs if each was the live file, a known generation, or the successor of one. With a listing after each step, 0 of 220 random cases were wrong instead of 26.
  It caused bug 1319 and was undone: a log that is copied back from its rotation leaves the same files as a new run.
- **Test.** `known_issue_1296_long_equal_outputs_that_precede_the_first_listing_each_count` in crates/logfiles/tests/files/undated.rs.
