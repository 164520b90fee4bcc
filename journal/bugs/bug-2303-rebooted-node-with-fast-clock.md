# Bug 2303: a rebooted node was `unreachable` while its clock was ahead

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** It refused every query for as long as the difference of the clocks, and so did a node upgraded from 0.4.0 that had served no query.
- **Cause.** The second fix of 418 compared the client's signing time with the node's boot time.
- **Fix.** That fix is undone. A margin of the permitted clock difference, 10 minutes, would be the whole lifetime of a query. The refusal hit ordinary reboots, while the replay needs a compromised node and a lost record within 10 minutes.
- **Cost.** Bug 418 is open again.
- **Tests.** `operations/rebooted_node_with_fast_clock_is_unreachable.py`.
