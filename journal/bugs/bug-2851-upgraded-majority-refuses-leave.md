# Bug 2851: `node leave` of a removed pool's member failed during an upgrade

- **Found by** the independent test of the roster, run by a model.
- **Symptom.** With two of three registrars upgraded and one of those down, it was refused with "upgrade all registrars".
- **Cause.** The fix of 2678 made that departure need the rules of level 4.
- **Fix.** That fix is [undone](bug-2678-removed-pool-loses-ephemeral.md).
- **Cost.** Bug 2678 is open again.
- **Test.** `operations/upgraded_majority_refuses_leave.py`.
