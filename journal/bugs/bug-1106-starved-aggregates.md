# Bug 1106: waiting aggregates starved

- **Found by** the independent test of overload, run by a model. It was a regression of the fix of bug 516, and was never released.
- **Symptom.** With eight clients in a loop, three large `stats` timed out while 20 later ones completed.
- **Cause.** A new query took free memory past the waiters, and waiters were ranked by their user's load, in which waiters do not count.
- **Fix.** Aggregates are ranked by their start alone, and one that needs over a quarter of the budget overtakes no earlier waiter.
- **Test.** `large_aggregate_overtakes_no_earlier_waiter` in crates/cluster/src/agent/aggregate_memory.rs.
