# `Wrapped by:` left a container's event

- **Found by** the independent test with real software, run by a model.
- **Symptom.** 40 records were 50 events.
- **Cause.** Only `Caused by:` started a further exception.
- **Fix.** A row of `CAUSE_PREFIXES`.
- **Cost.** None.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
