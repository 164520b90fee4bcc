# Bug 1317: clocks that were corrected together hid matches (partly open)

- **Found by** the independent test of clocks, run by a model.
- **Symptom.** Two of three nodes were set forward by 60 s. A `within 60s` across that step had an exact 0 for 20. That was a regression of the fix of bug 1277, and was never released.
- **Cause.** The step of the majority was taken for the coordinator's.
- **Fix.** That rule is removed.
- **Left.** If two nodes are set back, both events can have both offsets. The bound then decides, as in f0cb4ee, since a step of the coordinator looks the same. Treating them as `possible` would make the count depend on the coordinator, which `only_a_measurement_beyond_the_bound_adds_a_match` forbids.
- **Test.** `known_issue_1317_step_of_two_clocks_hides_no_match` is expected to fail. The removed rule has none.
