# 1811: After a late ping, a relay named nodes `stalled` that the coordinator reached

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** Three nodes behind one relay's broken links were `missing`, and no other route was tried.
- **Cause.** A relay kept an erratic peer's call for 4 s, but reported it as stalled after 700 ms. A root did the same with its own peers.
- **Fix.** After 70% of the stall timeout, the relay checks the routes through a common peer and through the coordinator beside its call, and returns the node if one works. A root starts its search then. See [the design](../design/healed-faults.md).
- **Cost.** Two checks for each such silence.
- **Test.** The simulation's `erratic_node_behind_one_broken_link_is_in_the_first_result`.
