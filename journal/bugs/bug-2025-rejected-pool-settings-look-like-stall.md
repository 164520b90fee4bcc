# Bug 2025: Published settings that agents reject make a pool `stalled`, and no command says why

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** `node publish` said "5 of 5 nodes enforce", `status --problems` listed nothing, and queries named each node `stalled`. A regression of the fix of 1581.
- **Cause.** The rejection was only in the agent's log.
- **Fix.** The node's status has the rejection. It still answers no query, since its old settings may lack an access group. It was fixed with [bug 2023](bug-2023-reload-restores-old-pool-settings.md).
- **Test.** `operations/rejected_pool_settings_look_like_stall.py`.
