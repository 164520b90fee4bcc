# A later pass costs only what has changed

**Problem.** On 499 machines the first revision took 430 ms at p50, but the useful one took 6 s at p90 even without the host that collapsed. Each node got 2.1 count calls, 3 fetch calls and 6 probes for each query.

## Causes, from the agents' logs

| Cause | Evidence | Change |
| --- | --- | --- |
| A late healthy node often counted as slow, by its link, its index or its history | Its count ended at 311 ms, and its pass started at 1,331: near four times the last revision's age. The logs lack the cause of each mark | Any late reply starts a pass at once. For 3 s its calls are urgent and its rounds prompt, whatever the node's health |
| A silence of 650 ms made a node *recovered*, and a stalled one started no pass | A count ended at 1,266 ms, and the useful revision came at 6,786 | Recovered means 2 s. A node that answers after a shorter stall starts a pass |
| Each pass joined again, and gave a revision | 6 to 50 ms for the join, and about 30 for the client. One query had four revisions in 150 ms that lacked the same host | The last join is kept. A pass without a further node or another count is withheld |
| A node that answered during a pass waited for its end | A count ended at 191 ms, and its fetch started at 326 | The pass is dropped and started again. Its calls stay open |
| Waiting queries dropped all their replies when memory was short | A node got 1.5 count calls for each query while queries waited for a minute, and 1.0 afterwards. Those passes lacked other healthy nodes | Kept lines become references to the client's copy. Replies without tuples go last |
| The writer kept each page's lines for their hashes, outside any budget | Read from the code. A coordinator reached 277 MB | It keeps none |
| A final pass probed all nodes every 120 ms while one was silent | Read from the code. Keepalives are among those 6 probes | At most two probes in all later passes, after a longer silence |

The back-offs had two jobs: to limit work, and to limit revisions. A *repeatable* pass needs only the second, so they now decide what the client gets, and not when a node gets its next request.
A pass with owners, previews or dropped replies keeps the old schedule. The random delay stays for queries of over 3 s: 100 ms for each waiting query if the node has matches, and else 10.

## Simulation

`incident::print_large_incident` runs 200 queries at 2 a second with links, seven sick nodes, and 12 hosts that pause for 40 to 600 ms and sometimes look like a slow link. Store calls have Pareto times of up to 1.2 s,
and one payment host says that it is slow for a quarter of the time. The delays are set by eye from the logs' tail (a count's p99 of 221 ms and p99.9 of 713). It has no priorities, no client CPU time and no large lines.
The oracle checks one query in 25. Cells are three seeds, on 120 nodes.

| Build | Useful answer, p50 ms | p90 | p95 | p99 | Revisions | Calls of each node | Final answer, p50 and p95 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 533, 548, 574 | 2,158, 2,107, 1,425 | 3,073, 3,076, 3,073 | 5,220, 3,820, 3,896 | 4.3 | 6.3 to 6.8 | 3.2 s, 23 to 24 s |
| The first four changes | 526, 531, 520 | 1,068, 1,000, 1,364 | 1,405, 1,307, 1,598 | 1,819, 2,514, 4,576 | 6.1 | 5.9 to 6.0 | 4.6 s, 24 to 25 s |
| All | 535, 503, 567 | 1,136, 1,019, 1,304 | 1,401, 1,292, 1,464 | 2,506, 2,124, 2,003 | 6.0 | 5.6 to 5.8 | 4.6 s, 24 to 25 s |

The four were not measured apart. **The final answer's median is worse.** A slow disk now gets its fetch at once, and then another when a second slow node changes the winners.
A waiting query with 100 or 250 timelines reserves 145 bytes more than one without any (`later_passes`).

On 500 nodes, the gain depends on the memory for replies. An agent has 160 MB, and real replies are larger than these.

| Build | Query memory | p50 ms | p90 | p99 | Calls of each node | MB for each query |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4 MB | 596, 626, 630 | 3,068, 3,073, 2,096 | 8,901, 5,780, 3,370 | 6.4 to 7.7 | 3.5 to 4.0 |
| All | 4 MB | 728, 695, 718 | 2,335, 1,536, 1,993 | 7,239, 3,268, 4,137 | 7.5 to 7.7 | 4.7 to 4.8 |
| All, with other later commits | 17.5 MB | 504, 522, 557 | 954, 1,002, 969 | 1,553, 1,601, 1,484 | 4.5 to 4.8 | 2.7 to 2.8 |

With 4 MB, 28% of the passes in the first 3 s were not repeatable. **Such a coordinator has a worse median and more traffic than before.** The old build was not run with 17.5 MB, so the last row has no baseline.

## 498 machines, with the first four changes

The useful answer took 267, 411 and 571 ms at p50, p90 and p99, and every query had one. Each node got 1.3 count calls, 1.8 fetch calls and 0.5 probes, and the peak was 209 MB.
That build also had the prefetch and the bounded route searches, and its machines were calmer, so **the share of these changes is unknown**.

106 final answers took over 30 s. All began in the first 60 s, and lacked an unindexed node until about 76 s. They then ended within 9 s, most within 4. So indexing decides that target, and no back-off does.

## What failed

- **A restart for any node whose reply had cleared its slowness.** A slow checkout host would then discard a pass that was about to be useful. Only a node that was never slow restarts one.
- **Waiting 2 s for a node that had itself been late.** Without its mark as recovered, such a node delayed another by 2 s in a test. It gets the round timeout, since a cut is cheap now.
- **Wrong guess:** that relays' merged replies were what made passes ask all nodes again. It was the memory.

## Left to try

- A late node with tuples changes the winners, so all nodes fetch again and each can be late again. A pass for a healthy node could leave out a slow one with matches.
- A node whose fetch of earlier winners still runs is asked for all new ones, and the links are found again for all.
- Several slow nodes that finish within 50 ms give a revision each.
- A node that stalls for over 700 ms is missing if no other node keeps the query open.
