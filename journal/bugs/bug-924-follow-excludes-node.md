# Bug 924: `--follow` called a node `excluded` whose line it had printed

- **Found by** the independent test of the fixes to exports, run by a model.
- **Symptom.** The node's label differed from the filter, and a logged field overrode it.
- **Cause.** Such a node is excluded from a request in which it has no match, and the last poll set the status.
- **Fix.** For a node that was searched before, an exclusion by the filter counts as coverage of that window.
- **Test.** `follow::a_node_with_a_printed_line_is_not_excluded_by_its_label`.
