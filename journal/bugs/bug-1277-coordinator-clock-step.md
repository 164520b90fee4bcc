# Bug 1277: a step of the coordinator's clock reverses two other nodes' events

- **Found by** the independent test of faults, run by a model.
- **Symptom.** A coordinator 2 minutes ahead was set right. Events of two exact clocks on either side of that had the reverse order, as `certain`.
- **Cause.** All offsets are relative to the coordinator's clock, and the time between two events was computed on it.
- **Failed attempt.** A step of most nodes' offsets at once was taken for the coordinator's, and removed. That fixed this case, but hid matches after most nodes were corrected together (bug 1317), and was undone. Both cases give the same offsets.
- **Rejected.** Dropping the offsets before the step, which would leave the coordinator's own earlier events to the bound.
- **Also rejected.** Recording steps against the monotonic clock, which a reboot resets and a paused virtual machine stops.
- **Fix.** Since both cases give the same offsets, a `certain` match must hold in both. The time between two events is widened by the change that both nodes' offsets show between them. If one event is the coordinator's, the other node's change counts, unless a third node's offset was steady.
- **Test.** `step_of_the_coordinator_clock_reverses_no_order`, and `step_of_one_node_costs_no_certainty` as its control.
- **Cost.** A true order across a common step is only `possible` if it depends on that step. Pairs with a node that has several periods look them up again.
