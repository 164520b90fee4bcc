# Route searches overloaded the hosts that were only slow

## The problem

On 499 machines, one saturated payment host was 2 to 8 s behind for 100 s, and a dozen other hosts had such episodes of 5 to 10 s. I had guessed that later passes caused it.
The agents' logs say otherwise. In the episode, the payment host got each count call three or four times, nearly all without CPU time, and sent 5,500 TCP segments a second instead of 1,600.

A relay returned a node after 150 ms of silence. The coordinator then checked a route through each of its 43 peers, 41 of which had no connection to the node, and repeated the call on whichever
route answered first. An answer reset the limit of one such search in 7 s. So a late host got about 200 messages and 40 TLS handshakes for each query, which made it later.
A route that won by 5 ms of jitter also became a detour for a minute, and its round trip marked the node as slow.

## The measure

`print_slow_host_times` simulates 300 nodes and two queries a second, each on another coordinator. One host takes a fixed time for each message, and is stopped about once a second.
In a *noisy* fleet, one other host in 11 was stopped once, 10 s before. Each cell is the messages of the slow host per query, and the p50 and p90 of the first revision with it, in ms. Without faults it has 21 messages.

| Per message, longest pause | Before | Now, noisy fleet | Now, otherwise calm fleet |
| --- | --- | --- | --- |
| 1 ms, 400 ms | 39; 34, 243 | 26; 34, 233 | 26; 34, 236 |
| 3 ms, 400 ms | 232; never | 33; 42, 328 | 59; 74, 7,475 |
| 6 ms, 400 ms | 202; never | 51; 394, 6,424 | 201; never |
| 3 ms, 1 s | 221; never | 58; 863, 10,488 | 209; never |

At 3 ms, the queries alone use 13% of the host. Before the change, 5,536 of the 7,000 messages that it received were route checks.

## Options

| Option | Result |
| --- | --- |
| A caller keeps its call to a peer that has answered a ping late | Alone, nearly no gain: 25 messages instead of 32 at 1 ms, and the same collapse at 3 ms. The first three searches overload the host before its relays have learned |
| Also: no search through all peers if any peer was late, 300 ms instead of 75 before one otherwise, and a wait for the usual route as long as the winner took | The table's result at 400 ms. With pauses of 1 s, 121 messages and a p50 of 2,733 |
| Also: the sweep after 4 s instead of 2, and any late pong counts | 58 messages and 863 ms. **Chosen** |
| Forwarders that saw a late check count the fleet as noisy | 152 and 194 messages instead of 209 and 201, and the same collapse. Once the backlog passes 4 s, the sweeps keep it. Removed |
| No search through all peers for any silence | Not built: a firewall that admits one peer would cost every first query a node, which a fault test forbids |
| A TCP connection as the check, which the kernel answers | Not built: stolen time and a tunnel delay the kernel too |

## The cost

In a noisy fleet of over 64 nodes, a link that starts to drop packets can cost its node for up to 8 s instead of delaying one query by 150 ms. The result names the node.
The collapse in a calm fleet remains, and is a known issue. A limit on searches that all coordinators share would end it.

## An agent that is down

On the same machines, the count round waited last for a dead agent in 145 of 500 queries, since each coordinator searched all routes again every 7 s. A node that has refused before now counts as slow at once,
so only the final pass waits for the search. In the simulation, the first revision takes the healthy 100 ms plus at most 20, instead of 239.

## Fewer polls

A caller polled at a quarter of its call's age, and at least every 10 ms. On busy hosts a round takes about 100 ms, so the polls outnumbered the calls, and took a third of a coordinator's CPU time at 1,000 nodes.
The period is now the whole age, up to 60 ms. With 300 simulated nodes and calls of 100 ms, a query had 8,672 messages, against 1,495 without polls. A limit of 100 ms gave 5,083, but that variant also
slowed the check of a node's own disk, and failed two tests of timing. A node that stalls between 20 and 240 ms into a call is now noticed up to 45 ms later.
