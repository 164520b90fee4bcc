# Registrars: nodes that join and leave without an operator

## Problem

Each new machine needed the authority's key, so an autoscaled fleet could not use insitu. One `node add` cost every agent 5 MB and 107 ms at 2,000 nodes,
since each peer pushed the whole inventory. Retired nodes kept their grid cells for ever. And the hard part: a `complete` result must list every node
that was ready before the query began, under any partition, also after a registrar has come back with an old or an empty disk.

## Replication: Paxos with signed votes, not `openraft`

| Option | Why not, or why |
| --- | --- |
| A record that merges without conflict | One side of a partition admits a node while the other answers `complete` without it, and two machines can take one name |
| `openraft` | Not built. Three of the invariants need work around it, which is most of what there is to write. (1) Raft trusts its disk. A restored old one looks current, so every start needs a recovery protocol beside Raft, and an empty one a new Raft ID and two membership changes. (2) Its leader alone decides, so agents would accept a change on one registrar's signature, and a stolen registrar could remove any node. A majority's signatures need another round after the commit. (3) A read must not pass through a leader, or losing that one makes results partial until an election ends |
| **One Paxos instance for each change** | The accept phase collects the majority's signatures at no cost. There is no leader, log, election or joint consensus: roster *n* names the voters of change *n* + 1. A registrar's state is the roster and one vote, so recovery is "take the newest of each" |

The cost is two round trips and four `fsync`s in series for a change, which does not matter at five batches a second.

## Decisions

- **Every start is a recovery.** Considered: trusting a disk whose inode and change time are as last written. A snapshot of the volume has those too, so it was dropped. The price is that a registrar
  of three that restarts while another is down waits for that one. Results are `partial` meanwhile, and still name the dead one in any case.
- **Recovering from a majority is not enough.** A proposer can hold the promise of the registrar's earlier process, and get its last promise from a node that has already answered the recovery.
  The known fix is a vector of incarnations in every reply. Here a phase counts only if it ends within 2 s, and a starting registrar waits that long unless *all* others answer, which includes every proposer.
- **Committed is not required.** The first design restarted a query whenever a registrar had a newer roster, which hits every query that starts while a change spreads. Only *ready* nodes must be listed,
  so registrars begin to require a roster 300 ms after its commit, and the joiner is answered after that. A restart is left to coordinators that have missed the announcement.
- **The check runs beside the first round,** and holds back the records. A pass must know from its start whether absences can be certain, so each attempt assumes the last verdict, and the client repeats it if that was wrong.
- **A registrar that votes for its replacement requires the new roster at once.** Otherwise two old registrars that never hear of the commit confirm an outdated roster for ever.
- **Pool certificates are signed by a registrar's node key.** The authority's certificate has path length 0, and reissuing it would mean new files on every node. The roster pins each pool node's key,
  so a certificate matters only to a peer that lacks the name, and a registrar cannot pass for a member. A vote carries the voter's certificate (330 bytes), so `node renew` needs no change of the roster.
- **The token is a client certificate,** so the port still accepts nothing but mutual TLS. It makes the line about 1,300 characters long.
- **Enrolment has two steps.** The certificate comes without a change of the roster, and the agent proposes its join once it listens. With one step, every query during an agent's start would be partial.
- **The index is the slot.** A terminated node's record moves out of the list of nodes, so the topology and the engine needed no notion of slots. Trailing vacancies are not trimmed: a query of the previous roster would be refused.
- **Rosters count from 1,000,000,001.** A flag beside the serial number would have touched every comparison in clients, gossip and calls.
- **A pool's node is never ready on its stored roster.** The first version was, so that only new machines would wait for a majority. A recorded history showed a node that had left, rebooted behind a partition,
  printed `ready`, and was absent from a `complete` result. It now answers queries meanwhile, and only `ready` waits.
- **A join names no serial number,** so one that a partition had delayed brought back a node that had left: 2 of the first 1,000 seeds of `random_churn`. A terminated key now returns only with a request that names its termination.
- **A member cannot change its address,** since a copy of its disk would take its place unnoticed. It leaves and returns.

The operator's directory keeps all its files: fixed nodes, which include the registrars, still need them. A pool's nodes add none.

## Measurements

Real agents on loopback, five registrars, on a machine with a load of 150 to 1,000, so only bytes and CPU time are reliable. A change is a join or a leave.
Its cost is the median over 40 leaves, less an idle period as long. The two large rosters had 70 running agents, and expected machines for the rest, so they lack the pings of new peers.

| Roster | Bytes into an agent | Its CPU, ms | Runs |
| --- | --- | --- | --- |
| 10,000, first version | 1,900 | 7.4 to 10.7 | 5 |
| With the spare roster, the name index and known voters | 1,900 | 6.7, 7.3 | 2 |
| With the spare really unused, free slots listed once, and peers from the grid | 1,650 | 2.4 | 1 |
| 2,000, last version | 1,760 | 1.2 | 1 |
| 300 running agents, last version | 2,580 | 2.3 | 1 |

The second row gained almost nothing, which was a wrong guess twice over: a cache of the inventory's hash still held the spare, so every change copied it, and the first measured change
replayed 9,930 admissions, each of which scanned for a free slot. The last three rows have two changes of warm-up, so part of their gain is the method's. The changes within a row were not measured apart.
What remains at 10,000 is linear: `Topology::new` reads each node's region label. Three signatures are the roofline, at about 0.2 ms.

From an agent's start until a search returned its lines took 0.33 to 0.39 s at 200 and 300 nodes, of which 0.3 s is the delay before a roster is required.
With two changes a second among 200 nodes, a pattern query's p99 of 100 runs was 229, 158 and 277 ms, against 155, 139 and 164 ms without. With the last version, the slowest of 60 runs took 73, 58 and 55 ms, against 108, 90 and 65 ms without,
so the machine's load hides the difference. All 960 results were complete, with the right count.

Without registrars, peers still push each inventory, now as a zstd patch: under 500 bytes for one node added to 10,000. Every agent still pings all its peers for it.

## 2,000 real agents

`insitu-bench churn`, on 16 CPUs of a machine that ran other work too. Each run was cut at 5 minutes, so none had a whole week or reached the kill of a third.

| Run | All ready after | Outcome |
| --- | --- | --- |
| The grid grows with the joins | 183 s | The largest agent had 158 MB: a registrar takes a thread and a snapshot for each enrolment. It now serves 8 at once |
| With that limit, and the machines announced by `node reconcile` | Never | 1,917 were ready after 4 minutes, and the agents' network threads did little but ping |
| With a budget for pings | 173 s | The largest agent had 112 MB. 200 machines were replaced under 5 outages of registrars, and all 17 flagships were right. A change cost an agent 1.5 ms and 1.7 kB |
| The same again | Never | 1,805 were ready at the cut. So the budget is not shown to be enough on an overloaded machine. See [mass joins](mass-joins.md) |

A slow ping caused up to 24 more, reset its period to 500 ms, and after 1 s had all peers pinged, which made the next ones slow. In the simulation with 300 to 900 ms of latency, the budget takes
40 nodes from 32 pings a second each to 10.

With 100 machines starting at once, their lines took 22 and 28 s, and flagships took 1 to 9 s before the churn and up to 33 s in it. Those times measure the saturated machine.
200 agents had a whole week, 140 replacements in 28 s: lines after at most 0.9 s, and a slowest flagship of 610 ms among 30, against 163 ms among 20 before the churn.

## Migration from the release 0.3.0

30 agents of that release's own binary were upgraded ten at a time, got three registrars and admitted a pool's node, with unchanged credentials. Its client found that node's lines.
The machine was so loaded that only 10 queries ran meanwhile. All were right, and one was `partial` for its `inventory` while the first roster was made.
