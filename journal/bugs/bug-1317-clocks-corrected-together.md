# Bug 1317: clocks that were corrected together hid matches

- **Found by** the independent test of clocks, run by a model.
- **Symptom.** Two of three nodes were set forward by 60 s. A `within 60s` across that step had an exact 0 for 20. That was a regression of the fix of bug 1277, and was never released.
- **Cause.** The step of the majority was taken for the coordinator's.
- **Fix.** That rule is removed.
- **Second cause.** If two nodes are set back, both events can have both offsets. The bound then decided, since a step of the coordinator looks the same.
- **Second fix.** Such a pair is `possible` if any of the offsets allows it.
- **Test.** `step_of_two_clocks_hides_no_match`. One case of `only_a_measurement_beyond_the_bound_adds_a_match` demanded no match for the same input, and now has the widths of slow pings.
- **Cost.** Near a step of its own clock, a coordinator returns more `possible` matches than the others. That is the smaller fault beside a hidden match.
