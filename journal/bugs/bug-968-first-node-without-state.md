# Bug 968: the first node of a fleet, without state (partly fixed)

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** It served a revoked user until a peer pinged it, for up to 15 s, and told a client with the first inventory `complete: 1/1`.
- **Cause.** Its installed inventory lists one node, and a cluster of one node must start alone.
- **Fix.** Such a node waits up to 1.5 s for an inventory with other nodes before it is ready or coordinates. Only the first active node of an inventory can once have been alone,
  so its peers watch for the end of its ping channel, and try it every 500 ms while it is unreachable.
- **Test.** `membership::first_node_without_state_has_the_fleets_inventory_before_it_coordinates` in the simulation.
- **Cost.** The first start of a cluster of one node takes 1.5 s longer, except under `insitu local`. While the first node is down, each of its peers makes two connection attempts a second.

## What is left

If no peer reaches the node in that time, it serves the revoked user. `known_issue_968_first_node_without_state_refuses_a_revoked_user` shows that, and is expected to fail.
Without a peer, the machine has exactly the files of its first start and receives exactly the same messages, so any rule that refuses the revoked user also refuses the first user of a new cluster of one node.

Requiring `node publish` there breaks the documented first start, and every restart of such a node without a persistent state directory.
Distrusting an old installed file refuses a machine that is built from an image. A client's inventory proves nothing, since the revoked user can send the old one.

## A stated assumption

Making a lone node without state wait for `node publish` would break the documented first start of a cluster of one node. docs/promises.md states the assumption until nodes enrol.
