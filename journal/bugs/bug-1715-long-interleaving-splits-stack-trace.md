# Stack traces that keep overlapping are cut after each 16 MiB

- **Found by** the independent test of sources, run by a model.
- **Symptom.** 2,000 stack traces were 2,002 events, and the result was `complete`.
- **Cause.** Frames are disjoint ranges of at most 16 MiB. If some event is open at every byte, each end of a frame cuts one.
- **Fix,** in part. For 2 s after a shared frame of over 8 MiB, an event that starts with a line of a stack trace is undecided, so the result has an `ambiguous` gap.
  The right answer needs frames that overlap, which the index's blocks and the followers' cursors rule out.
  Marking every event of the journal that starts with a frame was tried first. Each rotation among interleaved stack traces then made results `partial`. Containers keep that mark.
- **Cost.** An exception that is an event of its own in those 2 s has the mark too.
- **Test.** `the_rests_of_stack_traces_that_the_size_limit_has_cut_in_the_journal_are_undecided` in crates/formats/tests/formats/envelopes.rs.
