# Calls along a query's tree

## The problem

Every node receives the user's signed query, and a callee accepted any call that named a running query. So one compromised
node could ask every other for its matching lines while any user searched, and could start the query on nodes that `--nodes` left out.

The tree is not fixed. Relays are hedged, gateways choose their own relays, up to 64 owners pull through trees of their own, and any peer
can be a detour's forwarder. The fix may add no round, no signature check per call, and few bytes to the flagship.

## Options

The costs are estimates for 1,000 nodes, at 20 µs for a signature and 50 µs for its check. Only the last option was built.

| Option | Cost or fault |
| --- | --- |
| Accept only the callers that the topology allows | Hedges and detours allow nearly every node |
| Ask the coordinator about an unusual caller | A round, over a link that may be the broken one |
| The coordinator signs each role | One check per link: 64 on each node of a shuffle. Gateways and owners need a chain of signatures |
| A Merkle tree of one token per node, with a signed root | 132 bytes per target on two hops: about 0.4 MB more on a budget of 5. The client cannot sign the root, since it may not know the node count |
| A token per node, trusted on first use | A leaf wins the race to a node whose relay is slow, or that the query excludes |
| The same, and the first call needs a usual caller or a signed permit | 10 bytes per target, hop and round, and about 45 per node for the signed coordinator and key. Signatures only where a relay is replaced |

Tokens follow whatever path a call takes, so later rounds, owners and forwarders need no rule of their own. Only the first call depends on the topology.

In the simulation's `print_traffic`, the flagship on 1,000 nodes went from 4.13 to 4.22 MB, and on 100 nodes from 1.30 to 1.31 MB. CPU time was not measured.

## Traps

- A forwarder lends its TLS identity to whoever asks it, so it marks what it forwards.
- A coordinator that is asked to relay must not fill in tokens. Only the root of a tree does.
- In a large shuffle every node relays for some owner. With full tokens it could then fetch its group's lines, so pulls have a derived token.
- `Parameters` are not signed. With a false node count a caller could make itself the usual relay, so the callee uses its own inventory.
- A gateway that has relays gets the permit key. Permits for all its nodes would cost the coordinator 13 ms of signatures on every query at 2,000 nodes in three regions.
