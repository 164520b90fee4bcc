# Bug 1111: a fleet without state did not start without its first host

- **Found by** the independent test of restores, run by a model. It was a regression of the fix of bug 1019, and was never released.
- **Cause.** Nodes without state confirmed each other only once the oldest node's host answered.
- **Fix.** A majority of the hosts also suffices. That reopens bug 1019 for new nodes that are a majority, since the two cases look the same.
- **Test.** `known_issue_1019_isolated_new_nodes_that_are_a_majority_are_not_ready` passes only if such a majority becomes ready.
- **Later.** `known_issue_1019_isolated_new_nodes_that_are_a_majority_are_not_ready` is now `isolated_new_nodes_that_are_a_majority_are_not_ready`.
