# Bug 1616: a clock offset that was measured long after the events moves them by any amount

- **Found by** the independent test of traces, run by a model.
- **Symptom.** Requests of 50 ms ran before the agents started. A clock that was later 5 s ahead gave them a median of 5,040 ms, and 10 `certain` matches of `span_duration>1s`.
- **Cause.** `get_node_clock` applied the nearest measurement at any distance in time.
- **Fix.** A measurement of another time applies only within the skew bound. It was fixed with [bug 1614](bug-1614-durations-had-no-bounds.md).
- **Test.** `traces/later_clock_offset_moves_old_events.py`.
