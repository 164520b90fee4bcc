# Bug 1962: while no agent answers, a snapshot of the operator's directory can lift a user's later limit or sign a conflicting inventory

- **Found by:** not recorded. It is what the fixes of [bug 811](bug-811-restore-while-no-agent-answers.md) left.
- **Symptom.** After a rollback of the operator's directory, a command acts on its outdated contents.
- **Cause.** A snapshot has the bytes and the metadata of the original, so only an agent can show that it is outdated.
- **Status.** Open. Refusing every change while no agent answers was rejected, since it would prevent a fleet's first start. So was a required `--all-groups`, which misses users who were added or narrowed later.
- **Test.** `known_issue_1962_unrecognised_backup_forks_the_inventory` is expected to fail.
