# Bug 2847: a removed pool locked replacement machines out

- **Found by** the independent test of the roster, run by a model.
- **Symptom.** `node reconcile` of the removed pool listed a booting machine as expected, and the new pool refused its join.
- **Cause.** The fix of 2678 accepted a removed pool for unknown machines too.
- **Fix.** That fix is [undone](bug-2678-removed-pool-loses-ephemeral.md).
- **Cost.** Bug 2678 is open again.
- **Test.** `operations/removed_pool_claims_replacement_machine.py`.
