# 2024. A deleted grouped log with only a dated banner moves later logs to its group

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** A user of `default` got 0 of 9 lines in a `complete` result, and a user of `payments` got all 9.
- **Cause.** The fix of 1851 took each file that starts with two dated lines of removed content for that content.
- **Fix.** Lines before a log's first current event are a banner, and lines that may be one never take a file out of its own group. See [the design](../design/groups-fail-closed.md).
- **Cost.** Content under 64 KiB that returns with new file times needs both groups. So does a log whose banner has a level or the current date.
- **Test.** `deleted_banner_gives_no_group_to_a_later_log_with_current_events`, `deleted_banner_with_levels_opens_no_later_log_to_its_group` and `removed_content_that_returns_in_steps_with_later_lines_keeps_its_group` in crates/logfiles/tests/files/access_histories.rs.
