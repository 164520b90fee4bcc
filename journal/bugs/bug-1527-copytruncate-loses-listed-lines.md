# 1527. Returned lines that `copytruncate` destroys leave no gap

- **Found by** the independent test of storage, run by a model.
- **Symptom.** Under logrotate, about 60 lines that searches had returned were gone, and the result was `complete`.
- **Cause.** The shorter copy took over the generation's ID, and a shorter length passed for an outdated listing.
- **Fix.** Listings have an order. A later one with a shorter length records the lost end, from the time of the last remaining event. See [the design](../design/deleted-gaps.md#a-record-only-grows).
- **Cost.** Such a rotation makes its node `partial` for that moment.
- **Test.** `lines_that_copytruncate_destroys_are_a_hole_also_in_the_second_of_the_last_copied_one` and `each_returned_line_is_returned_again_or_lies_in_a_gap` in crates/storage/tests/store/deleted_logs.rs.
  The test with the real logrotate allowed only `gone` gaps, which was this bug. It now also allows `deleted` ones under `copytruncate`, and checks that each has a destroyed line.
