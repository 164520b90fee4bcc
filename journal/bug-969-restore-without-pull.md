# Bug 969: a restore that nothing reveals (open)

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** After a whole backup is restored and `node pull` is skipped, `user add` takes a user who was added since for a new one, with all groups.
- **Cause.** Adding a user does not change the inventory, so the backup looks current.
- **Fix.** None yet. Asking for the groups of every new user would close it, but breaks the documented command. Recording users in the inventory would need each `user add` to reach the fleet.
- **Test.** `known_issue_969_renewal_after_a_restore_without_a_pull_keeps_the_limit`, expected to fail.
- **Cost.** None.
