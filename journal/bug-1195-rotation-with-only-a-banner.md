# Bug 1195: a rotation with only a dated banner is dropped

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** A run that wrote only `server 4.2, built 2026-11-03 10:15:00` adds no line beside a later run with that banner. f0cb4ee has the bug too.
- **Cause.** Text with a date that starts another file of its stream is a copy.
- **Not tried.** Treating a single dated line as undated text. A listing cannot tell a build date from an event's, so copies of one-event logs would then count twice, as in bug 1023.
- **Test.** `known_issue_1195_rotation_with_only_a_dated_banner_counts` in crates/logfiles/tests/files/lookalikes.rs.
