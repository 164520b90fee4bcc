# 1809: A one-way outage of over 10 s made a node `unreachable`

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** With `--stall-timeout 30s`, four nodes whose outgoing packets were lost for 15 s were `unreachable` when they could answer again.
- **Cause.** The node had replied, saw its link close, and freed the session after 10 s. It then refused the repeated call as a replay.
- **Fix.** The session outlives its link by the stall timeout, within the query's `--timeout`.
- **Cost.** Nodes kept a dead coordinator's query for that long too, until the fix of bug 2282.
- **Test.** The simulation's `node_whose_replies_are_lost_keeps_its_session_for_the_stall_timeout`.
