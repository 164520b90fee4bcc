# Credentials, signed requests and the inventory

**Problem.** Every agent must check every query, so that one compromised server cannot read the fleet. The whole
flagship query may cost about 3 KB per node on the network, and the CLI may spend only a few ms before it sends.

## What travels with a query

| Option | Cost | Outcome |
| --- | --- | --- |
| The user's X.509 certificate and a signature | A certificate to send and parse per node and query | Not built |
| Users listed in the signed inventory, and a signature | About 80 bytes, by count | Not built: a new user could not query until the inventory reached every node, and would be refused by any node that was down |
| A compact grant (name, key, expiry, serial) signed by the authority, and a signature | Under 200 bytes, which a test asserts for a 5-byte name | Chosen |

The grant costs a second signature check, so an agent remembers the grants that it has verified. Revocation and expiry are checked
on every request, after that cache.

## Replay

Every node receives the signed query, and an agent remembered only the last 256 queries that had ended. So after 256 others, any node could send
an old query again until it expired, 10 minutes later. Verification is on every query's critical path.

| Option | Cost | Outcome |
| --- | --- | --- |
| A nonce from each node | A round trip | Not built |
| A short-lived signature of the coordinator | A second verification on every node | Not built |
| A shorter expiry | Refuses clients whose clock is off, and still allows a replay | Not built |
| Keep each served query's ID until it expires | One set lookup when a session opens | Chosen |

A query counts as served when it ends, or when a link that got a reply closes. Marking it at the start would refuse the relay that replaces one which
failed before any reply. The set holds 65,536 queries for each user; past that, everything that expires before the last evicted one counts as served.
It is not written to disk, so a restarted agent would serve a query once more. A stored lower bound would refuse a user with two machines whose clocks differ.

## Revocation

Revoking by name alone would burn the name. Revoking "credentials issued before time T" depends on the operator's clock. A grant
instead holds the inventory's serial number at the time of issue, and a revocation holds the serial number that introduced it.

Revocation is checked on the request and not in the TLS handshake. Requests need the check anyway, since they arrive through other
nodes, and a refused request can say why, while a TLS alert cannot.

`user revoke` must name the nodes that do not enforce it. It connects to each node itself, under a separate ALPN name, and the agent
answers only after `fsync`. That keeps revocation working across a protocol upgrade. An inventory that comes from a peer is adopted in
memory and written by a background task, because the first design wrote it on a network thread, where a hung disk would have blocked it.

## Names

Node names come from directory names and need not be DNS names. So every node certificate has one fixed DNS name, which lets the
standard verifier check the chain and the role, and the node's own name is compared after the handshake.

## Adding a node

`node add` does not deliver the new inventory. If it did, every query would be partial until someone started the new agent. The new
agent brings the inventory with it, and peers accept a node that they do not know yet if the authority signed its certificate.

## Ports of `insitu local`

Binding port 0, closing the socket and telling the agent the number is a race. `local` instead keeps the socket bound and passes it as the
agent's stdin. It picks ports below the ephemeral range, because an outgoing connection of another agent could otherwise take the port of
an agent that is down, and its restart would fail.

## Rehearsal on real machines

Seven one-core VMs without systemd, the .deb, and agents running as the user `insitu`, before the index existed. Two clients alternated the
flagship and a line search while a sixth node was added, all credentials were renewed, a user was revoked, each agent was restarted and
a node was retired. Of 452 answers, 446 equalled the reference evaluator over exactly the nodes that they called complete, in count and in returned
lines. The other 6 lost a node between rounds and named it as partial; for those only the exit code and an upper bound on the count were checked. No query
failed. The new node's inventory reached all peers 0.3 s after its agent started.
