# Bug 1776: a local time outranks the same instant in epoch seconds

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** structlog's records behind Fluent Bit were 7 hours early, and their window found 0.
- **Cause.** A shipper's epoch time did not supply the zone of a local time in whole seconds.
- **Fix.** It does if it is the first field, has a fraction, is within 2 s, and most sampled records have such a pair. One payload in 200 would fit by chance, hence the last condition. That was too wide, and [bug 2501](bug-2501-payload-time-supplies-zone.md) narrowed it.
- **Test.** `cases/time-zoneless-outranks-structlog-through-fluent-bit`. Also a test in `time_choices`.
