# Bug 1287: a row of traces was not partial although a distant gap hid a step

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** With `--key order_id --since 7d --step 1h`, `paid` lay in an unreadable rotation three days before `shipped`. The row had 50 for a true 100 or 0, with `"partial":false`. The summary was `partial`.
- **Cause.** A gap marked the rows within the margin, but steps inside the window can be any distance apart.
- **Fix.** The distance comes from the pattern. A sequence marks the later rows up to its `within`, or all later rows. `and`, `and not` and `duration` mark every row. With `--key`, all earlier rows are marked too, since a hidden event can move a match out of its row.
- **Test.** `buckets_of_traces_are_partial_as_far_from_a_gap_as_their_steps_can_be`. The tests of 1151 and 1221 demanded unmarked rows for `and not`, which was this bug. They keep their assertions with single steps.
- **Rejected.** Marking earlier rows for every pattern: an outage of the last minute would mark a week's chart of `{failed}`. A trace that outlasts the margin can therefore be counted in the row of an earlier match of its own.
- **Cost.** One gap marks the whole chart of an `and not`, whose matches it already makes `possible`.
