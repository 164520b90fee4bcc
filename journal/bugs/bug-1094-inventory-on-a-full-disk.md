# Bug 1094: a node with a full disk was called unreachable

- **Found by** an independent test, run by a model. With full state disks, `user revoke` said `unreachable`, and a restart of every agent forgot the revocation.
- **Cause.** An agent that could not store the inventory rightly did not confirm it, but only closed the connection.
- **Fix.** It answers with the cause, and says that a restart would undo the change. The exit code stays 3. No agent can keep what it cannot write.
- **Test.** `operations::outdated_state::revocation_names_a_node_that_cannot_store_it`.
- **Cost.** None.
