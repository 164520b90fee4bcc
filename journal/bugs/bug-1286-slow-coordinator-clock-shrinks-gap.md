# Bug 1286: a coordinator's slow clock shortened a missing node's gap

- **Found by** the independent test of faults, run by a model.
- **Symptom.** With a dead node and a coordinator 20 minutes behind, the gap was empty and the rows were not `partial`.
- **Cause.** The gap ended at the query's start on the coordinator's clock.
- **Fix.** It ends with the ranges of the other nodes, as in bug 1236. A late node still contributes its clock, without its delay.
- **Test.** `coverage::gap_of_a_missing_node_does_not_end_by_a_coordinator_clock_that_is_behind`.
