# Bug 108: A lookup missed a trace that has only linked lines in the window

Found by the independent test of traces, run by a model.

**Symptom.** `trace ID --link order_id --since 30m` found nothing, although a linked line was 10 minutes old.

**Cause.** An ID without lines of its own in the window was dropped before its children were searched.

**Fix.** If a lookup in a bounded window finds no trace, it searches the ID's members, and keeps the ID if one has a line.

**Test.** End to end: `lookup_finds_a_trace_that_has_only_linked_lines_in_the_window`.

**Cost.** Further link rounds for such a lookup.
