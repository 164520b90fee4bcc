# Bug 407: a limited user misses gaps

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** An unmounted volume, the file limit or a shared unreadable directory left a limited result `complete`.
- **Cause.** A problem was kept only if a group's own catalog, which had no stored state, had the same path.
- **Fix.** Each problem records the groups of all sources that lead to it. A user who may not see its path gets a gap without one. See [the design](../design/access-groups-per-file.md).
- **Test.** `the_file_limit_is_a_gap_for_each_group_that_reaches_it` in crates/logfiles/tests/files/access.rs. Its first run showed that the new code revealed the path of the first file past the limit.
