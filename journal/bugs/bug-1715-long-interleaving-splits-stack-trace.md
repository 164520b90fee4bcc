# Stack traces that keep overlapping are cut after each 16 MiB

- **Found by** the independent test of sources, run by a model.
- **Symptom.** 2,000 stack traces were 2,002 events, and the result was `complete`.
- **Cause.** Frames are disjoint ranges of at most 16 MiB. If some event is open at every byte, each end of a frame cuts one.
- **Fix,** in part. An event of a container or the journal that starts with a frame or a cause is undecided, so the result has an `ambiguous` gap. A cut before another line, such as the exception's name, has none.
  The right answer needs frames that overlap, which the index's blocks and the followers' cursors rule out.
- **Cost.** The same gap follows a stack trace that a rotation of the journal or a stall of a minute has cut.
- **Test.** `the_rest_of_a_stack_trace_that_a_limit_has_cut_is_undecided` in crates/formats/tests/formats/envelopes.rs.
