# The independent check of the promises for 0.4.0

This is the first of two runs, on 96bdf7e7 and up to ee4b3773. The checker is a Python program that derives every line from a seed and shares no code with the engine.

## Promises

| Source | Checked |
| --- | --- |
| Coverage | Each node once. A count stands for exactly its ranges, and an exact one holds on all logs. No final revision has a pending node. A `complete` result lists each pool node that was ready. The exit code fits the status |
| Lines | Byte for byte, once, in order, and none skipped, across rename, copytruncate, gzip and failover. The same with `--reverse` |
| Timelines | File order, parents first, and a `whole` one has all events |
| Patterns | `then`, `times`, `within`, `after`, `and not`, `>`, `>>`, `span_duration` and links. A `certain` match is true on all logs |
| Aggregates | `--by`, `--top`, `--share`, `--offset`, `patterns`, `--value duration`, `--sort duration`, and the calls and errors of `graph` |
| `--from` | The file's lines and counts, no `complete` answer from a partial file, and no certain absence |
| Alerts | A fault neither ends a true alert nor starts a false one |
| The journal | Each entry on disk once |
| The index | It changes no answer after an edit, shows no other group's errors, and loses a deleted file's text |
| Access | A node with an old or empty disk serves no revoked user |
| Upgrade | A fleet with agents of 0.3.0 is right or flagged |

## Runs under faults

Real agents in one network namespace, 5 to 8 clients, and growing logs. The faults were kills with a kept, old or empty disk, pauses, one-way and two-way partitions, and TCP resets.
Some nodes had a growing file of over 4 MiB that was edited in place, so that they deferred their checks. In a mixed fleet, each start chose 0.3.0 with a probability of 25%.

| Build | Agents | Queries | Revisions | `complete` | Faults | Wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 96bdf7e7 | 72, and 21 that joined and left | 92 | 255 | 22 | 56 | 0 |
| 96bdf7e7 | 70, and 19 | 370 | 604 | 210 | 37 | 0 |
| 96bdf7e7 | 70, mixed | 43 | 185 | 9 | 35 | 0 |
| 96bdf7e7 | 68, mixed | 97 | 340 | 7 | 59 | 0 |
| 96bdf7e7 | 16, mixed | 432 | 629 | 156 | 47 | 0 |
| fb92a885 with both fixes | 68, and 30 | 800 | 1,247 | 622 | 66 | 0 |
| fb92a885 with both fixes | 68, mixed | 381 | 684 | 113 | 45 | 0 |
| ee4b3773 | 72 in 3 regions | 2,259 | 2,876 | 1,791 | 66 | 0 |

There were 2,051 rotations, and 305 queries used prefix sets. No agent panicked. The machine's load average was 100 to 2,000, so the runs say nothing about latency:
49 queries took over 20 s, and some healthy nodes were `stalled` or `unreachable`.

The checker reported 150 of 156 planted faults. The other six are in what it skips beside a terminated node: the timelines of span patterns, and counts with `--certain`. The last run had no such node.
Three of its reports were its own errors, and it was corrected: `>>` needs the span between the two, a late node's gap is at the end of its range, and a gap of the round `count` allows its lines.

## Directed tests

| Test | Size | Result |
| --- | --- | --- |
| An edit, with or without an append, and then up to 8 queries at once | 151 edits, 592 revisions, on 96bdf7e7 and ee4b3773 | Right |
| Regexes on errors for two access groups, after edits that keep the mtime, an edit while the agent is down, and deletions | 216 queries, 27 from the index alone | Right. The 74 copied lines of deleted files had left the segments at the first look, after 24 queries |
| `--from` on recorded results | 150 files, 450 queries | Right |
| Six alerts while one, two or all nodes pause, die or lose their disks | 15 faults of 10 s | No lapse and no false alert. With all nodes paused, `InsituCoverage` did not fire within those 10 s |
| A real journald that rotates, while the agent restarts | 32,280 entries, 22 restarts, 188 answers | Right |
| A revoked user asks nodes with restored or empty disks, also while all others are paused | 797 queries, with and without registrars | All refused |

## Found

Reading the [deferred check](deferred-check.md) found two ways to a wrong `complete` answer after an edit with an append. No random run hit either. Each has a test in `crates/storage/tests/store/host.rs` that failed without its fix.

1. **A merge between the snapshot and its check.** The check found the edit, marked only the segment that had replaced the snapshot's, and then passed because the snapshot's own segments were unmarked.
   The race was older, but had lasted only as long as the read. The check now marks both.
2. **The query's other reads counted as the check's disk wait.** Beside a cold count or fetch, 200 ms of them ended the check as passed, and paused the checks of all queries for at least 10 s.
   The check now counts only its own threads' wait. Its test adds the wait by hand.

One flagged fault stays open. In one query, a pool node coordinated 0.24 s after it had begun to leave. All other nodes refused it as `unauthorized`, and the client did not try another coordinator.
Queries after a finished `node leave` were complete.

## Changed tests and promises since 1ec382a6

No test became less strict without a matching change of the product, and none lost a seed or a limit.

| Test | Change |
| --- | --- |
| `mass_failures` | Pauses one node fewer, since that node is now a relay |
| `causes`, `cause_routes` | Expect rows with `possibly_old` instead of none |
| `cut.rs` | Its assertions on urgency moved to `health.rs` |
| `pool_fleet` | A copied disk lacks its marker, which is stricter |
| Jaeger's `minDuration` | Applies to a span instead of the trace, at equally tight bounds |

docs/promises.md has no new assumption, and the one about restored nodes is narrower. Three limits changed: more kinds of queries do not count for admission, a user without a running query may exceed that limit
by half instead of twice, and the indexer and the files' state now count in the memory pool.

## Not covered

- Clock skew, power loss, full and slow disks, `--follow`, context lines, `compare`, CSV, the HTTP API and MCP.
- The bounds on overload, memory and the cost of a stall.
- Clients of 0.3.0, and churn in a mixed fleet.
- The percentiles of `graph`, and inferred calls. A partial result of a span pattern was checked only for a lower bound and for false `certain` matches.
- A read error still leaves a file unchecked. A file that is compressed or truncated between the snapshot and a deferred check may cause one, and no test aims at that.
