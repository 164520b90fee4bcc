# Bug 2606: a gap in the links of outlines left the count exact

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A rotation was deleted between the count and the outlines of `span_duration>1s --link order_id`. The count was 20 of 40, and `exact`.
- **Cause.** The outlines are linked by the operator of the fetch, so the gap had the round `fetch`, which follows the count. The outlines' own report of it was dropped as a repetition.
- **Fix.** In a pattern that tests spans, a gap that is reported before the count is frozen has the round `join`.
- **Test.** `faults/gap_in_links_of_outlines_leaves_count_exact.py`.
