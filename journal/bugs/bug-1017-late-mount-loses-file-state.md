# Bug 1017: a late mount loses write times and groups

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The agent started before its log volume was mounted. Afterwards, undated lines had left their window, and a renamed log had left its group.
- **Cause.** The files below the empty mount point counted as deleted.
- **Fix.** They keep their identities for as long as the volume is a gap, also if a program writes a log of the same name to the bare mount point. A copy elsewhere can still take one over.
- **Test.** `files_keep_their_groups_and_write_times_while_their_volume_is_unmounted` in crates/logfiles/tests/files/mounts.rs.
