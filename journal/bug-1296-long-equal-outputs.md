# Bug 1296: long equal outputs of a job count once

- **Found by** a model, in the output of an earlier random test of rotation policies, which compared releases and hid the faults that both had.
- **Symptom.** Of a job's runs with the same 64 KiB or more of undated text, only one was searched. Results were `complete`.
- **Cause.** From that length, equal bytes in one stream proved a copy.
- **Fix.** Equal undated files are separate runs if each is the live file, a known generation, or takes the place of a vanished one. The rules for small files then apply. Any further file is the copy.
- **Failed attempt.** Accepting all new files or none, by their number. A backup beside a rotation that was being compressed made both copies of an older run.
- **Measured.** Wrong cases of 220, before and after: 26 and 0 with a listing after each step. Bug 1319 narrowed the fix for fewer listings.
- **Left.** Runs that the agent first sees together, and a run that only starts another. They have the bytes of a restored or unfinished copy.
- **Tests.** `long_equal_outputs_each_count_and_their_copies_do_not` and `known_issue_1296_long_equal_outputs_that_precede_the_first_listing_each_count` in crates/logfiles/tests/files/undated.rs.
