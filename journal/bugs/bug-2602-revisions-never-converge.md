# Bug 2602: short pauses kept a long join from ever covering all nodes

- **Found by** the independent test of the core, run by a model.
- **Symptom.** With one node after another paused for 1 s, a query of 5 s was `complete` without revisions. With them it was `truncated` after five times as long.
- **Cause.** Each pass dropped a sender after 300 ms of silence, however much work that discarded, and the next pass met the next pause.
- **Fix.** A sender that has not been sick in the query is awaited for half the query's age, or until it stalls.
- **Cost.** A revision of a long join waits for a paused sender for up to the stall timeout, in place of 300 ms.
- **Test.** `faults/revisions_never_converge_under_short_pauses.py`. It judges a duration, so CI only prints its outcome.
