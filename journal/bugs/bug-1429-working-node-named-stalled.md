# Bug 1429: a working node with a slow disk or a lossy link is sometimes named `stalled`

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** The incident workload on many machines named such nodes `stalled`, or `unreachable` too early.
- **Cause.** One cause was a silent node behind a forwarder, [bug 1810](bug-1810-forwarded-node-unreachable-early.md). The others are not recorded.
- **Status.** Open. That one is fixed. The load test of bad networks still named reachable nodes `stalled` under its `pair` faults.
- **Test.** `faults/slow_disk_names_working_node_stalled.py`, which showed it in one of its first two runs.
