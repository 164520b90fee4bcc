# Checking the engine from outside

## Problem

The promises concern what was on disk at the start of a query, on machines that crash. The machines share no file
system, and only about 64 MB could be copied back from all of them, so neither the logs nor the answers could be kept.

## Choice

Every line follows from a seed, so only two things need recording: when each 100 ms batch was synced (two bytes), and
which event numbers each answer held. A line that differs from the schedule in any byte is stored in full, so the encoding
hides nothing. Thirty minutes take 36 KB per node and 21 MB for 21,346 answers (560 MB before zstd).

Two alternatives were rejected on paper and not built. A writer that catches up after a crash needs a simpler journal, but
rewrites the same bytes at the same offsets, which hides an index that is ahead of its log. A journal that lists only late
batches is smaller, but a lost entry would then accuse the engine.

## The run on 50 machines

Commit c364669, 50 one-core virtual machines and a client, 30 minutes, 12 queries a second, half of them with random plan
overrides, clocks shifted by up to 250 ms each way, and each stream rotated every 30 s. Faults: 18 power losses, 15 kills of
writer and agent, 36 kills of the agent (19 with its index removed), 49 pauses, 49 partitions (one-way and partial ones too), and 13 full disks.

| Measure | Value |
| --- | --- |
| Answers | 12,533 complete, 8,813 partial, none truncated or refused |
| Checked | 5,395,597 lines, 454,698 timelines |
| Violations, with the rule that the run started with | 23, all of one kind (below) |
| Violations, with today's rule | 0 |
| CLI wall time | p50 52 ms, p99 742 ms, maximum 3,073 ms |
| True flagship matches that are certain | 93.9% of those whose margin exceeds the 150 ms clock tolerance; 81.6% of all |

**The 23.** When every node of a winning trace is lost between the join and the fetch, the engine returns the match with
the ID `unknown-<fingerprint>` and no events. The design requires that it is kept, but no document named the form, so the
checker called it a trace that was never written. The engine now adds a notice. The checker now accepts such a record only
without events, and only as often as matches lie wholly on uncovered nodes. A planted one in a complete answer is caught.

An independent review found that this rule was right in kind but looser than the design allows, in three ways. It counted
matches on nodes that had never answered, which cannot have won. It accepted the same placeholder twice. And placeholders that
filled the limit excused every newer match. Now a placeholder needs a match on `partial` nodes alone, must be distinct, and lowers
the limit's cutoff to the time of such a match. The run's records were checked again with that rule: 0 violations, with 98
placeholders. That rule only counted placeholders; see the next section.

**Certainty.** The machines' own clocks differ by tens of milliseconds before the shift, which the schedule does not know,
so a 10 ms gap may be reversed in the agents' time. That is why the report counts only matches with a margin. On one machine
with no faults, 1,231 of 1,231 true matches are certain. With an agent killed every two seconds or so it is 82% to 86%, and
on the real machines the share fell with the age of the window. Reading the code showed two causes: an agent saved its history first after 20 s, and an
interruption discarded all measurements before it. With both fixed, and slow pings clamped, 4,062 of 4,062 true matches were certain in 90 s of kills and pauses.

## Identifying placeholders

A second review planted 35 faults in right answers. For 9 of them it first turned an answer into the right one for the loss of
eight of nine nodes during the fetch. The counting rule missed 6 of those 9: a repeated placeholder under another ID, one with a
time at which nothing matches, placeholders out of order, near misses called `certain`, a placeholder for a trace with events on a
covered node, and placeholders from nodes that were not lost between rounds. It also missed 5 of the other 26: a wrong `match_time`, an
absence that is certain before it has settled, a count that includes a missing node, lines excused by a gap in the node's other
stream, and a `possible` match without a reason.

The checker had not recorded `match_time`, which has microseconds and so nearly identifies a trace. Now each placeholder is resolved to
an unused trace that matches at exactly that time with events on lost nodes, and then passes every rule for a normal result. If the count
is exact, the matches on nodes that were lost in the fetch are required too. All 35 faults are caught, and 3 more in `stats`, which the load now sends.

The first version searched all traces near each placeholder's time, and the test of one export of 24,000 traces took 50 s. With one pass that
lists the candidates by time, it takes under 9 s. That test exists because random faults seldom hit between the join and the
fetch: 100 s of kills and pauses on 6 local agents gave no placeholder in 1,936 answers, and 70 s on 200 agents gave 4 in 438. Neither run had a violation.

**A skipped trace after a failover.** Reading the client showed that a trace which gets a newer event between two coordinators' snapshots moves
ahead of the cursor and is skipped. That was flagged only if the result was otherwise complete, which it seldom is after a coordinator's failure. It is now `truncated`. A run at 2,500
traces a second on 6 agents then met the case once in 2,241 answers, and the checker reported it, because it took every `truncated` result for a prefix. Ending such a result at the failover
would satisfy that rule, but would also cut every export of an open window whose reader pauses for the timeout. So the rule now excuses exactly this case: the reason
names the failover, and an event that need not have been seen moves the trace's match time across that of a returned trace. The same records then give 0 violations, and a trace
that a failover skips without such an event is still caught.

Not checked: the fingerprint in a placeholder's ID, since the checker does not know the cluster's seed, and the order of ties.

## Two runs on 200 machines, for 0.2.0

200 one-core virtual machines and an 8-core client, 500 traces a second, clocks shifted by up to 250 ms each way, a clock tolerance of 150 ms, and each
stream rotated every 30 s. `queue_timeout` was 100 ms, so that bursts end in refusals. One load had 6 users, and 32 more for 2 s of each minute. Among 200
coordinators a fault seldom hits the one in use, so a second load of 3 users had only six, each killed or paused for under 1 s about every 25 s.
No rule, tolerance or seed was changed after a run, and no run was repeated.

| Measure | Before the last fix | The release's code |
| --- | --- | --- |
| Commit, seed, duration | 6df6c56, 1, 5 minutes | 062aacf, 2, 10 minutes |
| **Violations** | **0** | **0** |
| Answers: complete, partial, truncated, refused | 3,015, 3,278, 2, 784 | 6,223, 6,679, 0, 1,541 |
| Checked: lines, timelines, placeholders | 1,435,615, 127,272, 0 | 2,688,350, 243,393, 3 |
| Kills of the agent (with its index removed) | 53 (8) | 100 (10) |
| Kills of writer and agent | 5 | 3 |
| Pauses: of the agent, of one machine's processes, of ten machines' | 40, 3, 3 | 81, 2, 1 |
| Power losses: of one machine, of ten at once | 4, 2 | 0, 4 |
| Partitions: of one node, one-way, between 10 and 20 nodes | 1, 10, 6 | 8, 11, 10 |
| 20% packet loss and 100 ms delay on one node | 0 | 3 |
| Full disks | 3 | 2 |
| Panics and errors in agent logs | 0 | 0 |
| Nodes named `failed` | 3 | 0 |
| True flagship matches that are certain | 87.4% | 93.0% |
| CLI wall time of the first load: p50, p99, maximum | 119, 1,219, 2,070 ms | 122, 1,184, 2,575 ms |

The checker tests neither a named node's reason nor whether that node was healthy. Comparing the records with the fault schedule gave two findings.

**A restarted node was named `failed`.** Each of the three had been killed and restarted within the query, while another node stalled. The first guess was
only a wrong reason for an absent selection. The cause was a probe that opened a session on the new process, where a fetch would also have read a second
snapshot. 062aacf fixes it; see [Stall detection](stall-detection.md).

**Healthy nodes are named for seconds after a partition heals.** About half of the nodes never had a fault. Up to eight of those were named `stalled` in 7 of the first
run's 6,295 answers that were not refused, and in 55 of the second's 12,902. In 61 of these 62 they were in the grid group of a node with a network fault: 56 started up
to 7.5 s after its partition had healed, 3 as its partition began, and 2 during its packet loss. One is unexplained. The guess, not verified, is that the healed
node is a relay again while some of its TCP connections still wait for a retransmission, and each node is asked over one path only. These answers
are flagged and right, but have less coverage than they could. This is not fixed.

**The failover rule, read independently.** `may_have_passed_cursor` excuses less than docs/promises.md, which lets any match be absent from a `truncated`
result. It cannot know the cursor, so any returned trace may stand for it. Its test of the reason also matches a refusal after the first record.
Only the first run had answers to which it could apply, the two truncated ones.

## What the tests found in the engine

| Test | Fault |
| --- | --- |
| Checker | A search that lost two nodes between count and fetch returned 83 of 100 lines, although covered nodes had more |
| Checker, with bursts | An export lost its coordinator during a burst, and the next one refused it: 554 traces, then `refused`, which says that nothing ran (1 of 3,018 answers). A resumed query now skips admission |
| Export | After a failover, a node whose lines had been returned was `missing` instead of `partial` |
| Property, seed 15 | `A and not (B and not C)` with a dead node dropped matches that were possible |
| Property, seed 11 | Lines appended just before compression were lost until the agent restarted, with the status `complete` |
| Property, seed 0 | `fields` reported the sum of its rows as the number of events |
| Samples | The default service kept its pod suffix, so the train-ticket query found nothing |
| Stalls | With ten nodes paused, later queries still took 1.0 to 1.25 s (now 0.14 to 0.19 s). With the coordinator's disk hung, the first took 1.46 s (now 0.76 s) |

Seed 11 was first blamed on a race with the indexer. That was wrong: the failing build had no index yet, and the reruns
passed only because they ran on a newer one, which had the fix. Checking out the failing commit reproduced it every time.
A stress test written for it passed on the faulty build too, so the storage crate's own regression test is what guards it.

## Where the tests were wrong

- A test of the text output failed once on a loaded machine. With 100 copies on one core, 300 of 300 runs failed, each with a node named `stalled`:
  threads that read logs have nice 10, and got no CPU for 700 ms. The answers were rightly `partial`, so the test held a speed target. With a
  stall timeout of 30 s in the tests that are not about stalls, 0 of 300 fail. The failures also showed a real fault: the explanation of a zero
  asked nodes that the query had missed, and claimed that a step's events lack a trace ID.
- The check that a trace's `matched` events prove the match assumed that an absence is certain, also with a dead node (seed 40).
- A dead node that the filter excludes was expected to be `missing` (seed 44). Now the reference reads that node instead, so a wrong exclusion still fails.
- Up to 64 nodes the planner uses no relays, so the first stall tests paused no relay. The fault tests now override the plan.
