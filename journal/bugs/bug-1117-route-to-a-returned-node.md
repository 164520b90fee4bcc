# Bug 1117: a healthy node was named unreachable

- **Found by** a load test under faults, run by a model: once in 729 queries on 12 nodes, while two other nodes' links were reset, and 7 s after a pause of that node.
- **Cause.** After a failed search, all peers are checked as forwarders only every 10 s, also if the node has answered since. A refusal of the few usual routes then lost it.
  The record does not name the coordinator, so this cause is inferred from the faults' times. The simulation reproduces it.
- **Fix.** A reply or a pong of the node ends that interval.
- **Test.** `routes::node_that_has_just_returned_is_reached_around_a_refused_link` in the simulation.
