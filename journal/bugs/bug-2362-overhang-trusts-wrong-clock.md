# Bug 2362: `duration` takes a clock as synchronized to 10 ms although its nearest measurement is 400 ms off

- **Found by** the independent test of saved results and durations, run by a model.
- **Symptom.** The events are two minutes older than the agents, and `status` shows -400.0 ms for the worker. A trace of 418 ms is a `certain` `duration<100ms`.
- **Cause.** `bound_from_above` gets no measurement outside a measured period.
- **Status.** Open. [check-of-two-assumptions.md](../design/check-of-two-assumptions.md) proposes to trust such a clock only if its nearest measurement is within 10 ms. No attempt at a fix is recorded.
- **Test.** `traces/overhang_is_trusted_beside_measured_clock_error.py` is expected to fail.
