# Bug 1362: after a move under the same host name, peers read the old machine

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** The name got the new machine's IP address, and the new agent was ready. Results were `complete` with the old machine's lines, and called the new one a clone. f0cb4ee does the same.
- **Cause.** The inventory does not change, so peers kept their connections and never resolved the name again.
- **Fix.** A node resolves a host name again before it serves a new connection from that node, and in the background when it uses its own connection, at most every 10 s.
  It fails a connection whose IP address the name no longer has. A failed resolution changes nothing.
- **Rejected.** Resolving before each use puts DNS on every query's path. Polling all idle connections sends tens of thousands of DNS queries a second in a fleet of 2,000.
- **Cost.** With host names, a new connection between nodes can wait up to 250 ms for DNS.
- **Left.** While both agents run, a node that is no peer, in a fleet of over 64, reads the old machine in its next query. So does any node for as long as its resolver caches the old address, and a node of an earlier release.
- **Tests.** `operations::changes::node_moves_with_its_host_name`, and there `known_issue_1362_node_with_a_cached_dns_answer_does_not_read_the_old_machine`, expected to fail.

## A second agent is a gap

A peer that sees two processes under one name now makes that node partial, with reason `inventory`, where it added a notice. That also covers a cloned VM.
The first attempt made the manual's move partial for 35 s, since the old machine pings until it is stopped. Its ping now says that the inventory has moved it.
A peer needs two pings of the second process to tell it from a restart, so the gap begins a few seconds after that process is ready.
