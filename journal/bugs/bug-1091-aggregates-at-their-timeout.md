# Bug 1091: aggregates that timed out together had no rows

- **Found by** the independent test of overload, run by a model. It was a regression of the fix of bug 516, and was never released.
- **Symptom.** With one slow node, two of three large `stats` covered no node at their timeout.
- **Cause.** The wait for memory ended at the deadline, which is when the holder finished.
- **Fix.** It lasts up to 5 s longer, and the pass then takes what each node has finished.
- **Cost.** A node that had no memory to keep its reply is missing from such a result.
- **Test.** `aggregates::aggregates_that_reach_their_timeout_together_keep_the_finished_nodes` in the simulation.
