# Bug 1613: `span_duration` takes the timeline's clock shifts as facts, so its count depends on the coordinator

- **Found by** the independent test of traces, run by a model.
- **Symptom.** Of 10 spans of over 400 ms, `span_duration>300ms` found 10 `certain` on one coordinator, and 0 on one that had started later.
- **Cause.** A span's duration was one number from the timeline's shifted times, without a range for the clocks' error.
- **Fix.** It has bounds from the logged times, as in [bug 1614](bug-1614-durations-had-no-bounds.md).
- **Test.** `traces/span_duration_depends_on_coordinator.py`.
