# Bug 916: `node add` without the defaults

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a restore, a new node lacked the default sources and their groups.
- **Cause.** An absent `defaults.toml` counted as empty.
- **Fix.** In a restored directory it is an error that asks for `init`.
- **Test.** `operations::outdated_state::node_is_not_added_without_the_defaults_that_a_backup_lacks`.
- **Cost.** None.
