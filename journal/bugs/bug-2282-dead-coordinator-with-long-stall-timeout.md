# Bug 2282: nodes kept a dead coordinator's query for a long stall timeout

- **Found by** the check of the promises after the fix of 1809, run by a model.
- **Symptom.** With `--stall-timeout 30s`, a node had a killed coordinator's query for 30 s, and not 10 s.
- **Cause.** A node whose link had closed waited for the stall timeout, since it could not tell an outage from a dead coordinator.
- **Fix.** After 8 s, and then every 4 s, it sends the coordinator a route check with the query's ID. A refusal frees the session: of the connection, or by an agent without that query. Silence keeps it, and so does a broken channel: taking that for a refusal brought bug 1809 back.
- **Rejected.** Freeing it once the coordinator answers: a node whose relay has died may get its next call only after another node's stall timeout.
- **Cost.** One optional field. A coordinator of 0.4.0 that has restarted within the 8 s does not refuse, so its query stays for the stall timeout. A node whose connections to the coordinator are rejected keeps its session for only 10 s, as in 0.4.0.
- **Test.** The simulation's `long_stall_timeout_does_not_keep_the_query_of_a_dead_or_restarted_coordinator`.
