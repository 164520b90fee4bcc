# Bug 1358: defaults that were restored into the same files counted as current

- **Found by** a model that followed up the leads of the independent tests.
- **Symptom.** `init` gave a source a group, and an earlier backup was then copied over the directory. `node add` wrote a config without the group, as in bug 1144.
- **Cause.** `cp` keeps the creation time of an existing marker, so each change must renew it. A change of only the defaults or roles did not.
- **Fix.** It does.
- **Test.** `operations::outdated_state::backup_is_recognised_in_the_same_files_if_only_the_defaults_have_changed`.
- **Cost and attempts.** None.
