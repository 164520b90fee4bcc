# Telling a stalled node from a slow one

A log has one copy, so a node that stalls must be named, and one that is merely slow must not be. This entry describes 0.2.0.
One detector in `crates/cluster/src/liveness` has since replaced its mechanisms: see [revisions.md](revisions.md). Times marked "virtual" are from the simulation. The others are from real agents on one busy 32-core
machine (`cargo test --test end_to_end stalls -- --nocapture`, the slowest of 5 concurrent queries).

## Who may blame whom

The fault test requires that no healthy node is ever named. Three designs were run against it.

| Design | Result |
| --- | --- |
| A callee sends heartbeats on a timer | Failed within the first 400 seeds. A relay that could send but not receive looked healthy, and named its whole group as stalled |
| Heartbeats only answer polls, and a caller rejects blame from a callee that was silent | Passed those seeds. On seeds 400 to 4,000, all 8 threads found a failure. When a cut healed after about 700 ms, queued heartbeats arrived just before the false verdict and cleared the silence |
| A poll says whether the caller hears the callee, and a node's stall clock runs only while it is heard | Passed 4,000 seeds. This is the design |

Two of the second design's failures were faults of the simulated network, where healing one node's cut also healed part of another's.
That left a cut between a relay and its leaves alone. The network was fixed. The protocol still names such leaves as stalled, since
each leaf is asked over one path.

## Ten stalled nodes within one second

| Case | Before | Change | After |
| --- | --- | --- | --- |
| 10 of 100 paused, among them the coordinator, two relays of one group and a leaf of it | 1,198 ms virtual | A silent coordinator gets no relay role, and after two hedges every leaf's wait is 200 ms shorter | under 1 s |
| The next query, on another coordinator | 217 ms virtual over healthy | Stalled nodes that are not peers get no role for 30 s | under 30 ms |
| 10 adjacent nodes of 36 paused, next query from a new CLI process | 1.0 to 1.25 s | Coordinators are tried in random order, and a connection that is not up in 20 ms is hedged | 0.08 to 0.10 s |
| The coordinator's own disk hangs | 1.46 s | See below | 0.75 s |

My first guess for the third row was that the suspects had not spread. They had: the client dialled the paused nodes one after another,
in inventory order, at 100 ms each.

## Hung disks

A store call counts as advancing while it or an earlier call advances, because scans share threads. At first an earlier call's *return*
counted too. With five queries on a hung disk, the first gave up at 700 ms, and the probable effect was that its cancelled call returned and
restarted the others' timeouts. Now only progress counters count. Snapshots are also closed on a blocking thread now, since `close` can hang.
The two changes were measured only together.

## Hedging the coordinator

A hedge repeats the whole query. At first the coordinator that spoke last won. With a load average of 150, a large `stats` query used 4 to 10
times its CPU in 5 of 15 runs, probably because a fresh attempt kept replacing one that was briefly silent. Now an older attempt survives until
another sends a record, and the hedge delay grows with the query's age. That case was not measured again.

## Nodes that stall in different rounds

On 1,000 machines, ten paused nodes once cost a query 1,548 ms. The old test paused them before the query. A new one pauses them at a random point
of it (`print_stall_costs`), and reproduced the miss: a node that stalls after its count reply is first noticed by the next call, which waits again.
Each cell is the p50 / p90 / maximum cost of 100 seeds in virtual ms, for the semi-join plan on 100 nodes.

| Change | Ten at once | Within 200 ms | Within 600 ms |
| --- | --- | --- | --- |
| Before | 862 / 1,051 / 1,521 | 1,310 / 1,523 / 1,772 | 1,313 / 1,719 / 2,192 |
| Probes while a node is silent, and one shared silence per peer (only useful together) | 739 / 1,014 / 1,238 | 873 / 1,115 / 1,465 | 1,095 / 1,363 / 2,094 |
| A 500 ms timeout after one known silence instead of two | not kept | 820 / 1,113 / 1,465 | 1,087 / 1,365 / 2,094 |
| In a delayed query, hedges after 100 ms and 500 ms in all later calls; the client's hedge delay follows the attempt's work, not the query's age | 667 / 914 / 1,120 | 818 / 1,016 / 1,309 | 1,087 / 1,316 / 1,665 |

I expected the third row to cut the maxima, and it did not move them. Tracing the worst seeds showed that each included the coordinator. In one,
the next coordinator's first call began 830 ms after the pause, since the client's hedge delay grew with time that the query had spent waiting. The count round
then took 700 ms, not 500: 200 for a paused relay and 500 for its leaves.

Three designs were reasoned about and not built:

- **Only shorten later timeouts.** Three more calls at 280 ms, some behind a paused relay, still add up to over 1.5 s.
- **Poll idle links whenever a round is slow.** Under overload every round is slow, and the polls would cost a relay about 3,500 messages a second.
- **Go on without a silent node after 200 ms, and hold the result until its timeout.** That hides the join and the fetch, about 150 of 890 ms for one
  stalled node. But every node that answers after 200 to 700 ms would restart the query, which is common under overload and after one TCP retransmission.

So one stalled node still costs its timeout. 700 ms covers two TCP retransmissions (200 and 400 ms), and was not lowered.

The probes passed CI's 400 seeds, but 5 of the 8 threads that ran seeds 400 to 4,000 found a healthy node named. A relay that could not send for 720 ms
blamed its leaves, because every new call counted as 200 ms of contact, and probes kept calling it. My first fix let the shared silence advance only after a
real confirmation, and left 3 failures. Now that allowance belongs to each wait instead of the session, and a poll says how long ago its sender heard the
receiver, which halves the time that a cut goes unnoticed.

## A probe opened a second snapshot

On 200 machines, three answers named a node as `failed` that had been killed and restarted within one query. A probe of the first round carried the signed request,
so the new process opened a session, and then had no selection for the join. Probes now open no session, and the node is `unreachable`.
