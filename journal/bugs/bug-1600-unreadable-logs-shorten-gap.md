# Bug 1600: a node that could read none of its logs had a gap only from its join

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After its leave, the window of its unreadable lines was `complete` without it. So were lines dated under a minute ahead.
- **Cause.** A status without files counted as known, whatever its notices. A lead under a minute was rounded to 0.
- **Fix.** Any notice leaves the gap without a start, and a lead is rounded up.
- **Tests.** `operations/unreadable_logs_shorten_termination_gap.py`.
