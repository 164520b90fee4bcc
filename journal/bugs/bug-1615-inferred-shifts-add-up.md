# Bug 1615: inferred clock shifts add up along a chain of calls, and erase the trace's duration

- **Found by** the independent test of traces, run by a model.
- **Symptom.** Five services each logged one line, 400 ms after their callee. The deepest node was shifted by 1,600 ms, and `duration_ms` was 0.
- **Cause.** `solve_constraints` added each call's shift to its parent's without a bound.
- **Fix.** A shift is at most its node's tolerance. It was fixed with [bug 1614](bug-1614-durations-had-no-bounds.md).
- **Test.** `traces/inferred_shifts_exceed_skew_bound.py`.
