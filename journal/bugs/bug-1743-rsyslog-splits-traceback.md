# rsyslog's microseconds split a Python traceback

- **Found by** the independent test of an on-call day, run by a model.
- **Symptom.** Each error counted three times, and its exception was in no trace.
- **Cause.** The prefix of each line had to be equal, with its time.
- **Fix.** Syslog is an envelope, inside which a container's rules apply. Any other prefix may differ in its time, within the limits of bugs 2321 and 2322. See [the design](../design/stack-trace-extent.md).
- **Cost.** 23% more instructions to read a syslog with many stack traces.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
