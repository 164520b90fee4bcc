# 2026. A deleted grouped log with only an undated banner closes later logs

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** A user of `default` got 0 of 9 lines, with a gap.
- **Cause.** A banner was recognised only by a listed file without the group, and each new file with it got the doubt.
- **Fix.** As for 2024. The doubt of a file that has only the banner so far is computed again when it grows. See [the design](../design/groups-fail-closed.md).
- **Cost.** The state keeps those doubts apart. A log without timestamps, or with a banner of 1 KiB or more, still needs both groups.
- **Test.** `deleted_banner_gives_no_group_to_a_later_log_with_current_events` in crates/logfiles/tests/files/access_histories.rs.
