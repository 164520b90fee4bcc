# Bug 1421: under many faults and churn, 14 of about 5,000 queries named a healthy node `stalled` or `unreachable`, or a paused one `unauthorized`

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** Those queries gave a wrong reason for a node.
- **Cause.** Two causes were reproduced and fixed: [bug 1808](bug-1808-stall-is-never-forgotten.md) and [bug 1813](bug-1813-outdated-roster-refuses-new-machine.md). Any others are not known.
- **Status.** Open. After those fixes, the load test of bad networks still named reachable nodes `stalled` under its `pair` faults.
- **Test.** None: only its causes 1808 and 1813 were reproduced, and they have their own.
