# Bug 416: `ready` without a network

- **Found by** the independent test of operations, run by a model.
- **Symptom.** An added node that reached nobody printed `ready`, and results omitted it.
- **Cause.** `ready` followed the timeouts, whether or not a node answered.
- **Fix.** A node without state, of a later inventory than the first, is ready only once some other host answers or refuses a connection. Waiting for a peer alone would stop a rollout that starts one host at a time.
  A firewall that rejects, instead of dropping, looks like a host without an agent. The node is then ready, but warns, and its `/health` fails.
- **Test.** `operations::outdated_state::new_node_that_reaches_no_host_is_not_ready`.
- **Cost.** None on a working network.
