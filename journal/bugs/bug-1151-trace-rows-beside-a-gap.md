# Bug 1151: a row of traces beside a gap was not partial

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** A retired node had a step of later matches. Their row had 50 for a true 0, with `"partial":false`.

**Cause.** Only the buckets that a gap overlaps were marked.

**Fix.** For a pattern, a gap also marks the buckets within `--margin`, or within `--lookback` after it if that is longer.

**Test.** `buckets_of_traces_are_partial_within_the_margin_of_a_gap`.

**Rejected.** Marking every bucket, since a trace may be as long as the window. One old damaged archive would then mark a whole chart. `--margin all` does that.
