# Bug 2022: after an unpublished `init`, no agent witnessed a user's limit

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** After a snapshot's rollback, a renewal lifted the limit without a warning, although all agents had answered each command. The rest of 811.
- **Cause.** The new serial number went only to agents with the directory's inventory, so as to publish nothing else. There were none.
- **Fix.** It goes to all agents that answer, and the command says that it publishes the earlier changes. The user's first query would have done that anyway.
- **Test.** `snapshot_lifts_limit_after_unpublished_init.py`.
