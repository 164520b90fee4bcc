# 1858. Deleted logs of another group turn a user's hole into `complete`

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** After 600 job logs of `payments` were deleted, a hole of `default` became an expired time of 18 minutes.
- **Cause.** Past 1,024 entries, the oldest of all groups became one without groups, which was never a hole.
- **Fix.** The limit holds for each set of groups. Holes are joined last, only with each other, and stay holes.
- **Cost.** Up to 1,024 entries for each set of groups.
- **Test.** `many_deletions_change_no_hole_and_no_gap_of_another_group` in crates/storage/tests/store/deleted_logs.rs.
