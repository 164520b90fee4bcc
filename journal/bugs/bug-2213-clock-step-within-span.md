# Bug 2213: `span_duration` and timelines ignore a step of the clock between two events of one node

- **Found by:** not recorded.
- **Symptom.** A span takes 0.5 s, and its node's clock is set forward by 3 s meanwhile. `span_duration` counts the step.
- **Cause.** Timelines do not apply a node's recorded steps between its own events.
- **Status.** Open. No attempt at a fix is recorded. [clock-steps.md](../design/clock-steps.md) describes how steps are found.
- **Test.** `network/step_within_span_is_ignored.py` is expected to fail.
