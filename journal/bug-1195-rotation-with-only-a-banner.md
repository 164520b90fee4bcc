# Bug 1195: a rotation with only a dated banner is dropped

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** A run that wrote only `server 4.2, built 2026-11-03 10:15:00` adds no line beside a later run with that banner. f0cb4ee has the bug too.
- **Cause.** Text with a date that starts another file of its stream is a copy.
- **Fix.** A text under 1 KiB counts as undated if each of its times follows `built`, `build`, `compiled` or `commit`, or stands in parentheses after a version. The files' own times then tell a copy from another run.
- **Rejected.** Treating any single dated line as undated. Restored copies of one-event logs would count twice, as in bug 1023.
- **Cost.** Issue 1023 now applies to such banners.
- **Left.** Other labels, and longer texts, whose dated events may follow the first KiB.
- **Tests.** `rotation_with_only_a_dated_banner_counts`, `copy_of_a_dated_banner_adds_nothing` and `known_issue_1195_rotation_with_another_dated_banner_counts` in crates/logfiles/tests/files/lookalikes.rs.
