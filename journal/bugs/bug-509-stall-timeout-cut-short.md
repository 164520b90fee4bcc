# Bug 509: Another query cut short `--stall-timeout`

Found by the independent test of faults, run by a model.

**Symptom.** A query with a 30 s stall timeout gave up on a paused node after 23 ms.

**Cause.** A stalled node was remembered without the timeout that it had exceeded.

**Fix.** The timeout is stored, and the verdict holds only for queries whose own is no longer.

**Test.** Simulation: `long_stall_timeout_outlasts_the_verdict_of_a_shorter_one`.

**Cost.** Such a query waits as long as it asks to.
