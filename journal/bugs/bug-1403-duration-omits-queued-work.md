# Bug 1403: `duration` omits up to 500 ms of work on another node

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A request took 950 ms on one node, and its worker on another ended at 1,400 ms. With measured clocks, `duration>1s` missed all 50 such traces, and they were `certain` for `duration<=1s`.
- **Cause.** `measure_duration` dropped the range between nodes unless its lower end exceeded the local duration.
- **Fix.** A duration has bounds from the logged times, as in [bug 1614](bug-1614-durations-had-no-bounds.md). An unmeasured clock was left, as bug 2085.
- **Test.** `recorded/duration_omits_queued_work.py`.
