# Bug 409: a node that missed its retirement

- **Found by** the independent test of operations, run by a model.
- **Symptom.** It served revoked users, called itself healthy, and named healthy nodes missing.
- **Cause.** Peers refuse a retired node's channels, so no pong brought it the inventory.
- **Fix.** A node whose ping is refused fetches that peer's inventory. An agent coordinates only after its first pings.
- **Test.** `operations::outdated_state::node_that_was_down_learns_of_its_retirement`.
- **Cost.** A retired node's credential can read the inventory until it expires. Peers of f0cb4ee do not tell it.
