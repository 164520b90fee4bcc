# Bug 1019: two isolated new nodes were ready

- **Found by** the independent test of operations, run by a model. Two nodes behind a closed firewall printed `ready`, and `complete` results omitted them.
- **Cause.** Any peer confirmed a node's inventory, also one that had never met the fleet.
- **Fix.** Gossip says whether its sender is confirmed. An unconfirmed peer counts only for a node of the first inventory, or once the host of the oldest active node accepts or refuses a connection, or most hosts do (bug 1111). Nodes are only appended, so any running fleet includes that one.
- **Why no rule of the agent alone closes it.** New nodes that are a majority look like a first start with some hosts down, and a firewall that rejects looks like a host whose agent has not started yet.
- **Second fix.** The operator's command knows what the agent cannot: it has just fetched the inventories of running agents. It signs which nodes or addresses those lacked, after the fields that earlier releases read.
  Such a pending node trusts no probe of a host and no unconfirmed peer. It also calls nodes that are not its peers, since all of those can be new. The next inventory clears the mark, if an established node answers and has it.
- **Rejected.** Delivering the inventory in `node add` makes every result partial until the new agent runs. Marking every node after the first inventory blocks a first rollout that begins with such a node.
- **Cost.** If no running node has state, and at least half of the hosts are off, with the oldest node's, later nodes need `node publish`. A pending node without state that starts while the whole fleet is down is not ready until
  another node runs or `node publish` reaches it, since that equals a rejecting firewall.
- **Left.** Nodes that were added while no agent answered the operator's command, which then warns. Their files and packets equal those of a first rollout.
  `known_issue_1019_isolated_new_nodes_that_are_a_majority_are_not_ready` is expected to fail.
- **Tests.** In `operations::outdated_state`: `new_nodes_that_reach_only_each_other_are_not_ready`, `majority_that_is_added_to_a_running_fleet_is_ready_only_once_that_knows_it`,
  `moved_node_is_ready_only_once_the_running_fleet_knows_its_address`, and `grown_fleet_starts_without_state_and_without_its_first_node` for bug 1111.

## Closed

Each node that an inventory after the first adds is now pending, also if no agent answered. That is the option rejected above: a first rollout that
begins with such a node waits until a node of the first inventory runs, or for `node publish`. A wait with a message is cheaper than a `complete` result
without the node. The tests of isolated nodes used to end the isolation by closing a socket, and now start the old node's agent.
- **Later.** `known_issue_1019_isolated_new_nodes_that_are_a_majority_are_not_ready` is now `isolated_new_nodes_that_are_a_majority_are_not_ready`.
