# Bug 1362: after a move under the same host name, peers read the old machine

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** The name got the new machine's IP address, and the new agent was ready. Results were `complete` with the old machine's lines, and called the new one a clone. f0cb4ee does the same.
- **Cause.** The inventory does not change, so peers kept their connections and never resolved the name again.
- **Fix.** A node resolves a host name again before it serves a new connection from that node, and in the background when it uses its own connection, at most every 10 s.
  It fails a connection whose IP address the name no longer has. A failed resolution changes nothing.
- **Rejected.** Resolving before each use puts DNS on every query's path. Polling all idle connections sends tens of thousands of DNS queries a second in a fleet of 2,000.
- **Cost.** With host names, a new connection between nodes can wait up to 250 ms for DNS.
- **Tests.** `operations::changes::node_moves_with_its_host_name`, and there `node_with_a_cached_dns_answer_flags_the_old_machine`.

## A second agent is a gap

A peer that sees two processes under one name now makes that node partial, with reason `inventory`, where it added a notice. That also covers a cloned VM.
The first attempt made the manual's move partial for 35 s, since the old machine pings until it is stopped. Its ping now says that the inventory has moved it.
A peer needs two pings of the second process to tell it from a restart, so the gap first began a few seconds after that process was ready, and a query in between was `complete`.

## The gap precedes `ready`

A pong now says whether its sender has yet to find the receiver's process at the node's address, or to tell the process there of the second one. The receiver then pings again after 50 ms,
and a starting agent is not ready before that has ended, or 1 s has passed. An ordinary start takes one such poll more.

An agent also pings a peer whose ping channel has ended. So the old machine of a moved host name learns at once that its peers have left it, and adds a gap for any node that still reads it.

| Rejected | Why |
| --- | --- |
| One foreign ping suffices | A delayed ping of a restarted process would make an ordinary restart `partial` for 35 s |
| A second agent is never ready | Its supervisor would restart it for ever, and its `/health` could not say why |

**Assumption.** While no node has heard from both machines, every message that the fleet has received also occurs in a fleet without the second one. Flagging that would flag every result.
