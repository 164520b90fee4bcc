# A connection's timeout is a silence, not a refusal

**Problem.** With `--stall-timeout 30s`, a node whose packets were dropped for 20 s was `unreachable` after 2 to 10 s, and the result `partial`.
The same 20 s as a pause gave `complete`. The transport gives a connection up after 10 s and an attempt after 5 s, with the error of a refusal.

| Option | Result |
| --- | --- |
| Longer TCP timeouts | Not tried. They are short on purpose: after a partition, a new connection beats the old one's retransmission timer. No constant follows a query's `--stall-timeout` |
| `TransportError::TimedOut`, which a leaf's caller and a route check treat as silence | Chosen. Five queries during the outage are `complete` 0.4 s after its end, and the simulation is right at 4 and 100 nodes |
| Also no refusal if a forwarded link ends after a long silence | No test changed, so it was removed |

The third option came from a wrong guess. With only the node's outgoing packets lost, it stayed `unreachable` among 100 nodes, and the forwarder
was suspected. That node hears its caller close the link, so it most likely frees its snapshot after 10 s, which `unreachable` rightly reports.

**Left.** A node that is reached through a forwarder when the outage begins can still be `unreachable` early, since a forwarder closes its link whatever the cause.

**Test.** The simulation's `node_whose_connections_time_out_has_its_whole_stall_timeout`. Its network had no connection timeouts, which is why no seed found this.
