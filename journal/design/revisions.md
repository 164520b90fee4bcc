# Revisions: when a round stops waiting

A query must give a useful answer within 500 ms while some nodes are paused, slow or behind lossy links. *Useful* means that every healthy node is covered.
[docs/internals/protocol.md](../../docs/internals/protocol.md) has the rules that are in the code. This entry has those that were tried. The memory of slow nodes in it was
later replaced: see [slow-nodes.md](slow-nodes.md).

## The simulated incident

100 nodes, of which 8 are sick: 2 paused for 10 s, 2 slow disks, 2 unindexed, 2 lossy links. 96 flagship queries, in simulated time.
`cargo test -p insitu-cluster --test simulation print_incident -- --ignored --nocapture` prints the last row.

| Rule | Useful answer: p50 | p90 | p95 | max (ms) |
| --- | --- | --- | --- | --- |
| Wait 300 ms for a responsive node, and 20 ms for one that is known to be slow | 269 | 322 | 385 | 12,702 |
| The client takes the coordinator that answers first. A late healthy node does not wait for slow ones | 272 | 589 | 665 | 916 |
| Only a quick fetch clears a slow node | 269 | 316 | 377 | 850 |
| The same, after routes and regions were added | 298 | 375 | 390 | 561 |
| Passes start on a geometric schedule | 305 | 405 | 517 | 880 |
| A later pass cuts a slow round if a late node has finished. With other changes to `cluster` since the last row | 305 | 561 | 633 | 735 |
| After the first revision, a probe announces each node that took over 250 ms | 297 | 460 | 945 | 3,254 |
| It announces only those that are still pending | 299 | 386 | 460 | 691 |

- The 12.7 s had two causes: a coordinator behind a lossy link, and a later pass that waited for slow disks.
- A wrong guess about row 2: that too few nodes were remembered as slow. Raising the cap from 10% to 25% changed nothing. Abandoned queries reported
  slow nodes as recovered, because their count was quick.
- In row 6, each query above 450 ms was useful in its first revision, which that row's rule does not touch. The likely cause is that each round waits anew for a
  lossy node or relay. Row 7 probably marked the healthy nodes behind such a relay as slow. **The simulation meets 500 ms at p95, and not at the maximum.**
- The schedule costs time in the simulation, and was kept for real agents: with a pass for each late reply, a loaded host gave 11 revisions in 700 ms.
- The simulation missed what row 6 fixes, because its slow disks are equally slow in every round. In a rehearsal with real agents, one node answered the
  count in 2 s and the fetch in 27 s, and 8 of 80 queries showed healthy late nodes only after 17 to 41 s.
- An incident query sends about three times the bytes of a healthy one. Fetching only the new winners saved little here (2.9 to 2.7), as the simulated lines are short.

## Real agents

16 agents on one loaded host, through the CLI. These are too noisy for anything but orders of magnitude.

| Case | Useful answer |
| --- | --- |
| Healthy | p50 81 ms |
| One paused node | p50 176 ms, max 220 ms. The final revision comes after about 790 ms |
| Beside 8 and 64 full scans | 182 and 218 ms |

A long scan (8 agents on 4 cores, 2.6 GB) has matches from at least 7 nodes after 500 to 620 ms. With `--timeout 1s`, all 8 have a range.

A healthy flagship query costs the agents 15 to 20% more CPU than in 0.2.0 (47 to 50 ms against 35 to 42 ms), but that compares a `quick` build with a release build.

On 100 real machines with all incident faults (8306d3e), the useful answer took p50 633 ms and p99 1,843 ms. The simulation had hidden two causes:

- Slow nodes were announced only by a query's `End`, and these queries ran for 60 s. So about 80% waited 300 ms in the count. A probe now announces them after the first revision.
- Healthy nodes behind a replaced relay dropped their snapshots after 10 s, between two passes. With revisions they now keep them for the query's timeout.

## Rejected

- **Cutting a round when a share of the nodes has answered.** The few nodes with matches have the most work, so they would be the ones left out.
- **A round timeout of 80 ms once a partial first pass is 350 ms old,** so that timeouts do not add up. It gave 307, 477, 639 and 1,607 ms: it also cut healthy nodes.
- **A speculative pass instead of probes,** to find nodes that stall together. It repeats shuffles.
- **Disjoint slices for patterns.** The positions of tuples from two reads collide. So each slice includes the last, and each revision's join scans again:
  an unindexed pattern with a regular expression took 27 s with revisions, where the search for its first step took 6 s.
- **Progress that is sent without a poll.** A coordinator whose inbound link was cut looked alive (seeds 59 and 343).
- **No credit for the time spent on a silent coordinator.** A stalled coordinator then cost 1,003 ms.

## Open

- A round on owners waits without limit for a responsive sender.
