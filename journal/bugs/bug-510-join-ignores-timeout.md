# Bug 510: A join on the coordinator ignored `--timeout`

Found by the independent test of overload, run by a model.

**Symptom.** A pattern with `times 10` and a 2 s timeout ended after 22 s without a summary.

**Cause.** The coordinator awaited its own join without the deadline, and the join checked cancellation only between hash ranges.

**Fix.** That join ends like every other round, and cancellation is checked for each searched trace.

**Test.** End to end: `join_on_the_coordinator_ends_at_the_timeout`.

**Cost.** After the deadline, this join also gets only 500 ms.
