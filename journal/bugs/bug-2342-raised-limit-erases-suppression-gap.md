# Bug 2342: the gap of messages that journald has dropped vanishes when the limit is raised, or when a unit with its own limit stops

- **Found by** the independent test of clocks, late nodes and the journal, run by a model.
- **Symptom.** journald kept 162 of 1,000 errors. After `RateLimitBurst` was raised, as the notice suggests, the same 162 were `complete`.
- **Cause.** `list_losses` judged past bursts by the present limit.
- **Fix.** A pool keeps the limit that it had. It completes the fix of [bug 1402](bug-1402-unreported-suppression.md).
- **Test.** `sources/raised_limit_erases_suppression_gap.py` and `sources/raised_limit_erases_suppression_gap.py --unit`.
