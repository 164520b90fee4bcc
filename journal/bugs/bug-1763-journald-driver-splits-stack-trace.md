# Docker's journald driver split each stack trace

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** Each line was an event.
- **Cause.** Only entries with `_STREAM_ID` counted as output.
- **Fix.** So do those with `CONTAINER_ID_FULL`. The priority tells stdout from stderr, and the message's own level outranks it.
- **Cost.** One more search in each entry without a stream.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
