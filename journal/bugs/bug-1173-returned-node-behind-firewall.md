# Bug 1173: a node that returned behind a firewall stayed missing for 10 s

- **Found by** the independent test of the operator's tools, run by a model, 14 of 14 times.
- **Cause.** After a failed search, all peers were checked as forwarders only every 10 s. Fix 1117 ends that interval at a pong or a reply, which need the route that is not searched.
- **Fix.** The returned node's own ping ends it too. A node pings only its peers, so for the others the interval is now 7 s, which is within the promised 8 s.
- **Tests.** `routes::peer_that_returns_behind_a_firewall_is_reached_at_once` and `routes::other_node_that_returns_behind_a_firewall_is_reached_within_8_seconds` in the simulation.
- **Cost.** Under steady queries, a dead node causes 43% more checks of all peers.
