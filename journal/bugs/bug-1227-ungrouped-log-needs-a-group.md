# Bug 1227: a numbered log of an ungrouped source needs its namesake's group

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** `*.log` has a group and `worker.log`; `jobs/*.log` has none and the live `jobs/worker1.log`. A user without the group gets a gap. f0cb4ee returned the lines.
- **Cause.** The fix of 1216. By names and sources, this layout equals that of a rotation of `worker.log` in the `olddir` `jobs`.
- **Not undone.** The other choice shows a group's rotation to everyone, as `complete`.
- **No fix is possible by names.** `kept/a-1.log` below `a.log`, which leaked in bug 1230, differs from `jobs/worker-1.log` below `worker.log` only in its words. The fix of 1230 therefore widens this issue to that name.
  Growth does not tell them apart either, since a writer that has not reopened its log appends to the rotation.
- **Way out.** A source for `jobs` with any `group`, also `default`. `a_log_in_a_subdirectory_needs_no_group_without_signs_of_a_rotation` tests that.
- **Test.** `known_issue_1227_numbered_log_of_an_ungrouped_source_needs_no_group`.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. The gap is intended. `group = "default"` had no effect before, and now lifts it. `numbered_log_below_a_grouped_glob_is_a_gap_until_its_source_states_a_group` tests it.
- **Former tests.** Commit 2712abe2 replaced or removed `known_issue_1227_numbered_log_of_an_ungrouped_source_needs_no_group`. The list of bugs names `access/numbered_log_needs_group_of_namesake.py`.
