# Bug 1277: a step of the coordinator's clock reverses two other nodes' events (open)

- **Found by** the independent test of faults, run by a model.
- **Symptom.** A coordinator 2 minutes ahead was set right. Events of two exact clocks on either side of that had the reverse order, as `certain`.
- **Cause.** All offsets are relative to the coordinator's clock, and the time between two events was computed on it.
- **Failed attempt.** A step of most nodes' offsets at once was taken for the coordinator's, and removed. That fixed this case, but hid matches after most nodes were corrected together (bug 1317), and was undone. Both cases give the same offsets.
- **Rejected.** Dropping the offsets before the step, which would leave the coordinator's own earlier events to the bound.
- **Not tried.** Each agent could record its own steps against the monotonic clock, which tells the cases apart unless it has restarted.
- **Test.** `known_issue_1277_step_of_the_coordinator_clock_reverses_no_order` is expected to fail.
