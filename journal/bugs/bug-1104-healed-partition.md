# Bug 1104: a healed partition lost a node

- **Found by** the independent test of overload, run by a model. It was a regression of the fix of bug 1072, and was never released.
- **Symptom.** After 12 s without a network, a paused export returned 9,454 of 40,000 lines, as `partial`.
- **Cause and fix.** The node had freed its session. That timeout was removed.
- **Test.** `blocked_queries::export_loses_no_node_when_any_agent_pauses_or_is_cut_off_for_20_s` in the simulation.
