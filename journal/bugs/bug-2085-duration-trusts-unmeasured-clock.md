# Bug 2085: `duration` takes an unmeasured clock as exact for work after the caller's last event

- **Found by** the independent test of the fixes to deleted logs and durations, run by a model.
- **Symptom.** Work that ended at 710 ms, on a clock that was 400 ms behind, was `certain` for `duration<400ms`. It is the rest of [bug 1403](bug-1403-duration-omits-queued-work.md).
- **Cause.** The skew bound applied only to work that was certainly queued.
- **Fix.** It applies unless one node's events enclose the others: see [bug 2083](bug-2083-duration-of-a-trace.md). Bugs 1966 and 2362 are left.
- **Test.** `traces/duration_trusts_clock_of_later_work.py`.
