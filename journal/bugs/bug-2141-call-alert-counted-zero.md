# 2141: an alert on a call counted 0 while any node was missing

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** 10 calls with logged parents counted 0 beside an unrelated missing node.
- **Cause.** Any loss selected the certain count of a pattern with spans, and any loss makes each `>` possible.
- **Fix.** Only the calls that a lost span may have created are left out: those whose reason is not the uncovered stated parent, in a trace with parent IDs or under `~>`. Their share among the newest 200 matches stands for all.
- **Cost.** A call that a lost callee with its caller's span ID would refute is counted.
- **Tests.** connectors/call_alert_is_silent_in_unrelated_outage.py.
