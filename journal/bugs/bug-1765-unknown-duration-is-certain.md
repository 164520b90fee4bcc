# Bug 1765: a trace of unknown duration is a `certain` match of `duration<D`

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** A trace whose only line had a `took` of 2.5 s without a unit was `certain` for `duration<D`, while `--list` printed `unknown duration`.
- **Cause.** `measure_duration` gave 0 for one event without a stated duration.
- **Fix.** Such a trace has no bounds, and is a `possible` match of every `duration`: see [bug 1614](bug-1614-durations-had-no-bounds.md).
- **Test.** `cases/query-unknown-duration-number-without-unit`.
