# Bug 2084: `duration` omits the stated time before a trace's first event

- **Found by** the independent test of the fixes to deleted logs and durations, run by a model.
- **Symptom.** Two calls of 900 ms each logged one line at their end. The timeline said 1.80 s, and `duration<1s` was `certain`.
- **Cause.** `measure_duration` took the greater of the stated durations and the distance of the timestamps, and not their union.
- **Fix.** Each event has bounds on its start and its end, and the duration is their union, as in [bug 2083](bug-2083-duration-of-a-trace.md).
- **Test.** `traces/duration_omits_start_of_first_call.py`.
