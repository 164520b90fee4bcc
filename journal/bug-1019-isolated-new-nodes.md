# Bug 1019: two isolated new nodes were ready (partly open)

- **Found by** the independent test of operations, run by a model. Two nodes behind a closed firewall printed `ready`, and `complete` results omitted them.
- **Cause.** Any peer confirmed a node's inventory, also one that had never met the fleet.
- **Fix.** Gossip says whether its sender is confirmed. An unconfirmed peer counts only for a node of the first inventory, or once the host of the oldest active node accepts or refuses a connection, or most hosts do (bug 1111). Nodes are only appended, so any running fleet includes that one.
- **Left.** New nodes that are a majority look like a first start with some hosts down: `known_issue_1019_isolated_new_nodes_that_are_a_majority_are_not_ready` is expected to fail. A firewall that rejects looks like a host whose agent has not started yet, as in a first rollout.
- **Cost.** If no running node has state, and at least half of the hosts are off, with the oldest node's, later nodes need `node publish`.
- **Test.** `operations::outdated_state::new_nodes_that_reach_only_each_other_are_not_ready`.
- **Why no rule of the agent closes it.** Take nodes a, b and c, of which b and c were added, have no state, and get no answer from a's host. Either a runs with the old inventory behind a firewall, or it is off and the fleet has lost its state (bug 1111).
  The files and packets of b and c are equal in both cases, and they must be ready only in the second. A rejecting firewall and a first rollout are equal in the same way.
  Until the network is open, `insitu node publish` makes the fleet name such nodes as missing.
