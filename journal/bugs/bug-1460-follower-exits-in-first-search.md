# Bug 1460: a follower exits with 1 if its coordinator restarts during its first search

- **Found by** the independent test of faults, run by a model.
- **Symptom.** `--follow` ended at once with "no coordinator is available", without a line or a summary.
- **Cause.** `follow_search` set `outage_progress` only after the first search, so that search did not wait out an outage.
- **Fix.** The first search waits for a coordinator as the later polls do. It was fixed with [bug 1454](bug-1454-followers-skipped-lines.md).
- **Test.** `faults/follow_exits_if_coordinator_restarts_in_first_search.py`.
