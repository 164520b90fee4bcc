# 1857. After a source's group changes, its `deleted` gaps stay with the old group

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** A user of the new group got 20 of 30 lines, `complete`, and one of the old group still saw the stream's path.
- **Cause.** A record had the groups of its last listing, and no later config applied to them.
- **Fix.** Both state files have the config of their groups. At a start or a reload, each record loses the groups that have lost a path, and gains those whose patterns match its path.
- **Cost.** Patterns are matched by name, so a deleted log that had its group through a symlink loses it if that group loses any path.
- **Test.** `gap_follows_a_change_of_its_sources_group` in crates/storage/tests/store/deleted_logs.rs.
