# Bug 1195: a rotation with only a dated banner is dropped

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** A run that wrote only `server 4.2, built 2026-11-03 10:15:00` adds no line beside a later run with that banner. f0cb4ee has the bug too.
- **Cause.** Text with a date that starts another file of its stream is a copy.
- **Fix.** A text under 1 KiB counts as undated if each of its times follows `built`, `build`, `compiled` or `commit`, or stands in parentheses after a version. The files' own times then tell a copy from another run.
- **Rejected.** Treating any single dated line as undated. Restored copies of one-event logs would count twice, as in bug 1023.
- **Cost.** Issue 1023 now applies to such banners.
- **Second fix.** No list of labels. Text of any length only mentions its times if each follows words of its own, and none is the time at which the file was written, in any zone. The rule of bug 1296 then applies.
- **Fault of its first version.** With `copy` and `compress` while the agent was down, the copy of a banner counted twice. A file that was known before the other was written is now its source.
- **Left.** A banner whose line starts with its date, or is JSON: those are the bytes of a log with one event. And a `copytruncate` that no listing has seen, after which the live file starts with its old text again: `copy` and an append leave the same files.
- **Tests.** `earlier_run_that_only_mentions_a_date_counts`, `compressed_copy_of_a_log_with_a_banner_adds_nothing_after_that_has_grown`, `rotation_with_only_a_dated_banner_counts`, `copy_of_a_dated_banner_adds_nothing` and `known_issue_1195_rotation_with_another_dated_banner_counts` in crates/logfiles/tests/files/lookalikes.rs.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. One date outside the file's lifetime proves nothing, so row 9 keeps the rotation. After an unseen `copytruncate` the pair is ambiguous. `rotation_with_only_a_banner_counts_unless_that_has_the_time_of_its_write` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `earlier_run_that_only_mentions_a_date_counts` and `compressed_copy_of_a_log_with_a_banner_adds_nothing_after_that_has_grown` and `rotation_with_only_a_dated_banner_counts` and `known_issue_1195_rotation_with_another_dated_banner_counts`.
