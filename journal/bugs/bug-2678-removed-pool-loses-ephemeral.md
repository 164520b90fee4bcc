# Bug 2678: the members of a removed pool are no longer ephemeral

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Their `node leave` retired them for good, and `node reconcile` refused the pool, so each replaced machine made results `partial`.
- **Cause.** The inventory kept only the agent settings of a removed pool.
- **Tried, and undone.** The inventory kept the whole pool, which departures used under [the rules of level 4](../design/roster-rules.md). A return takes its labels and a record its retention from the current pools, in a step that agents of 0.4.0 must apply alike, so those two could not follow.
  That caused three bugs: `node reconcile` expected replacement machines in the removed pool ([2847](bug-2847-removed-pool-claims-replacement.md)), a running member that it terminated never returned, so `complete` results lacked its lines ([2849](bug-2849-removed-pool-member-never-returns.md)), and `node leave` failed during an upgrade ([2851](bug-2851-upgraded-majority-refuses-leave.md)). The second is worse than this bug, whose results are `partial`. The inventory's encoding was restored too.
- **State.** Open. A fix must keep a removed pool's retention and labels for returns, and expect no machine in it.
- **Test.** `operations/removed_pool_loses_ephemeral.py`, which is expected to fail.
