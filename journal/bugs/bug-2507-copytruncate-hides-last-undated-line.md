# Bug 2507: a late node omits a log's last undated line if `copytruncate` runs before the query arrives

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** A line was on disk 300 ms before the query. Its log was copied and truncated while the agent was paused, and the result was `complete` without it.
- **Cause.** `bound_write_time` took a modification time as exact for a listing's last event, also if it was the copy's.
- **Fix.** It is not exact in a copy: see [bug 2451](bug-2451-last-event-without-exact-time.md).
- **Test.** `faults/copytruncate_hides_last_undated_line.py` and `faults/copytruncate_hides_last_undated_line.py --until`.
