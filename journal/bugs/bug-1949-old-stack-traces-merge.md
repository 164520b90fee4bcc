# Old stack traces merged as their log grew

- **Found by** the independent test with real software, run by a model.
- **Symptom.** 47 exceptions counted as 32.
- **Cause.** Only the pauses in the write history separated them, and that keeps 32 spans.
- **Fix.** That of 1953: their bytes separate them.
- **Cost.** None.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
