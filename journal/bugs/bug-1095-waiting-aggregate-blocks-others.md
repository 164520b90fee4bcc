# Bug 1095: an aggregate that waited for a node blocked others

- **Found by** the independent test of overload, run by a model. It was a regression of the fix of bug 516, and was never released.
- **Symptom.** While one large `stats` waited for a paused node, another on healthy nodes timed out without rows.
- **Cause.** A final pass kept its reservation while it only waited.
- **Fix.** After 300 ms it gives that to any waiter, and asks for memory again once its nodes have answered.
  A repeated pass gives way only after 2 s of silence.
- **Failed attempt.** Giving way at any silence of 50 ms: on a busy host, none of 32 `patterns` finished in 4 minutes. `brief_silences_do_not_make_aggregates_give_way_for_ever` shows that.
- **Cost.** Its nodes send their replies again, or scan again.
- **Test.** `aggregates::aggregate_that_waits_for_a_node_gives_way_to_another` in the simulation.
