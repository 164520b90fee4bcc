# Bug 958: the playbook keeps the old authority

- **Found by** the second independent test of the operator's tools, run by a model.
- **Symptom.** After the playbook deployed a new authority, agents served the old one's users.
- **Cause.** It restarts an agent only if `agent.toml` changed.
- **Fix.** That file names its authority in a comment. The first `init` after the upgrade thus changes every config once.
- **Test.** `a_new_authority_changes_each_config_so_that_the_playbook_restarts` in crates/insitu/tests/end_to_end/operations/replaced_files.rs.
