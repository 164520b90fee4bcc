# Bug 1152: a resumed count did not stand for its ranges

- **Found by** the independent recorded fault run, by a model. A resumed `traces --by node` that had lost a node counted 851, where its ranges had 704.
- **Cause.** The next coordinator gives a lost node no range. But the count was raised to the number of returned results, some of which were that node's. A search had the same mistake, also in f0cb4ee.
- **Fix.** A search keeps its first count, and the lost node keeps its range with a `fetch` gap, as without a resumption. Traces keep the last coordinator's count, which agrees with the ranges and the rows. A notice says so if more were returned.
- **Rejected.** The first count for traces too. A counted match must be listed, the next coordinator cannot list the lost node's, and the rows of `--by` would not add up to the count.
- **Limit.** If the lost node is of an earlier release, or the first coordinator had cut its scan, its range is unknown, and a search still counts its returned lines.
- **Test.** `resumption::count_of_a_resumed_export_stands_for_the_nodes_with_ranges`.
