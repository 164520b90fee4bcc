# Bug 413: a hung mount stalls a limited user

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** A limited user's queries blocked on a hung mount, and then the node stalled for all.
- **Cause.** The access filter called `stat` on each problem's path, without the mount guard.
- **Fix.** The filter makes no system call. See [the design](../design/access-groups-per-file.md).
- **Test.** `a_hung_mount_is_a_gap_only_for_the_groups_that_lead_into_it` in crates/logfiles/tests/files/mounts.rs.
