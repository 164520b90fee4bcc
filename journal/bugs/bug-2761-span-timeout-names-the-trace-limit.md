# A query of spans that its timeout has cut gives the limit on traces as its reason

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** A result with 640,000 traces said "needs the spans of over 1000000 traces". A higher limit would not have helped.
- **Cause.** The limit moved `since` first, and the first reason was kept when the timeout moved it again.
- **Fix.** The reason that decides the covered range replaces an earlier one (`Pass::truncate_range_for`), as it already did between growing ranges. It has no cost.
- **Test.** `timeout_that_shortens_the_range_of_the_budget_is_the_reason` in crates/cluster/tests/simulation.
