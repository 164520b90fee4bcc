# Bug 1222: a truncated resumption kept the count of a lost node

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** An export of traces lost its coordinator, and was also `truncated`. It counted 26,010, while its ranges and rows had 20,010. It was never released.
- **Cause.** The fix of 1152 knew a lost node by the status `partial`, which `truncated` outranks.
- **Fix.** It also looks for such a node in the coverage.
- **Test.** `a_truncated_count_has_no_matches_of_a_node_without_ranges`.
