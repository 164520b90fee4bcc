# 1808: Agents that were not its peers never forgot that a node had stalled

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** A minute after its stall, a node that paused for 450 ms was `stalled` after 169 ms on another coordinator.
- **Cause.** The mark had no expiry. A query's end announced a recovery only if its coordinator still had the mark, which its own route check or ping had cleared.
- **Fix.** An agent remembers a recovery until some query's end has announced it. A mark that no query and no ping confirms expires after 30 s.
- **Cost.** After 30 s without a query, a coordinator that is no peer of a dead node waits the whole stall timeout again.
- **Test.** The simulation's `other_coordinator_forgets_a_stall_after_the_next_query_or_its_expiry` and `answers_after_random_faults_equal_those_before`.
