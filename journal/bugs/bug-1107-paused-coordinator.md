# Bug 1107: two pauses of the only coordinator ended a query

- **Found by** the independent test of overload, run by a model. It was a regression of the fix of bug 1072, and was never released.
- **Symptom.** Two pauses of 6 s gave "no coordinator is available".
- **Cause and fix.** The coordinator gave up whenever its nodes' sessions might have expired, and the client retries only once. That rule was removed with the sessions' timeout.
- **Test.** `blocked_queries::query_outlasts_two_pauses_of_its_only_coordinator` in the simulation.
