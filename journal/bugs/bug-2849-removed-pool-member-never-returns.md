# Bug 2849: a running member of a removed pool never returned

- **Found by** the independent test of the roster, run by a model.
- **Symptom.** `node reconcile` terminated a paused member. Its return was refused, and `complete` results lacked its new lines.
- **Cause.** The fix of 2678 allowed that termination, but a removed pool's records have no retention.
- **Fix.** That fix is [undone](bug-2678-removed-pool-loses-ephemeral.md).
- **Cost.** Bug 2678 is open again.
- **Test.** `operations/removed_pool_member_never_returns.py`.
