# One memory pool

**Problem.** The manual called `limits.query_memory` the memory of all queries together. But nine budgets added up to 2.9 times it, and four limiters in statics and five caches came on top.
An agent may use 256 MB under any load.

**Choice.** One pool with a total, and a *purpose* for each kind of work, with a guaranteed and a largest share. Caches hold what is not reserved. `crates/memory/src/lib.rs` has the rules.

## Deadlock

An owner holds memory while it waits for senders, a coordinator while it waits for aggregates, and both wait for scans. With one total, each can starve what it waits for.

| Option | Result |
| --- | --- |
| Fixed shares that add up to the total | The largest single join (96 MiB), set of links (96), pass (48) and aggregate (64) do not fit together, so queries that ran alone before would be truncated |
| A purpose that holds nothing gets one reservation at once | No deadlock, and the first version. I expected the overdraft to be rare. But 15 concurrent aggregates and joins reserved 114% of the limit |
| That purpose comes first, may borrow unused guarantees up to 90%, and overdraws only after 2 s (chosen) | The same load reserves 90 to 93% in five runs. A true cycle costs 2 s, once |

Work that can neither wait nor start again may also borrow guarantees, since a refusal truncates its answer: relayed frames, links, keys of context lines, and a hot partition.

## The cache

`quick_cache` 1.0 resists scans only if an entry is small beside its cold region, 3% of the cache. These are hits in each later cycle over entries of 1 MiB, in 32 MiB:

| Entries in the cycle | `quick_cache` | `lru`, where a large entry evicts only idle ones (chosen; 31 fit) |
| --- | --- | --- |
| 40 | 22 | 31, by construction |
| 72, or 200 | 0 | 31, by construction |

A segment's tables take up to 10 MB, and queries visit segments in a cycle. So the one cache type keeps the table cache's rule, on `lru`.
The first paths of followers keep their own LRU. They are state whose copy on disk is written later, so an eviction could change which lines a follower gets.

## What the total missed

Reserving what had a budget before was not enough. Each row is the highest `VmHWM` of any agent in MiB, in one run, on a shared 32-core VM at a load average of 50 to 1,000.
The logs are those of the bugs named, with gzip where they are ten times as large. Most of these queries end `truncated`, at their timeout or budget.

| Load | Before this change | After | Change |
| --- | --- | --- | --- |
| One trace on 10 million lines of each of 8 nodes (502); 2 queries before, 4 after | 410 | 200 | Senders reserve single partitions, and batches beyond the plan |
| The same on 1 million lines, 16 queries | 255 | 257 | Owners reserve what they decode beyond the plan, which gained nothing here |
| `--by first_error` on 20,000 traces of 2,400 events (503), 3 queries | 230 | 198 | The coordinator reserves its outlines |
| `-C 1000` on 1,000 logs (507), 16 queries; 0.3.0 has 346 | 370 | 333, then 282 | Deferred lines are reserved; then their keys from 1 MiB instead of 4 |
| `--by message` on 14 million traces (501), 3 queries | | 193 | |
| Four xz archives of 140 MB (504), 12 queries | | 228 | |
| 15 `stats`, `traces` and `patterns` on 2.4 million lines; 0.3.0 has 299, 209, 222 and 230 | | 213, 199, 218 | The slowest query took 8.5, 8.6 and 31.5 s, alternating with 8.9, 10.9 and 20.8 s on 0.3.0. The load rose in the last pair |
| 40 of those on 4.8 million lines | | 255 | |
| `-C 1000` on 10,000 logs (507), 3 queries, before its change | 374 | Not run | The agents have 135 MiB when idle, with 10,000 files each |

**Left.** What is kept for each file, the indexer's builds, the first MiB or two of each query's buffers, and up to 24 MiB of frames in each owner's pull are outside the total.
Those frames are the likely cause in the second row. That row, the last two, and 16 searches with much context exceed 256 MB.

## Reserving is no longer optional

Bugs 1484, 1486, 1488 and 1492 each took an agent past 690 MB with memory that nothing had reserved. An operator now states whether its output is bounded by its request or measured,
and a measured one is reserved on its node and on the coordinator.

| Option for compiled regexes | Result |
| --- | --- |
| A session reserves them for its lifetime | Rejected by reading. Two queries would each hold one node's memory and wait for the other's, as in bug 1683 |
| Sessions share programs by their text | Rejected by reading. It helps only equal queries |
| A lower limit on their size | Rejected: `\w{64}` works today |
| Each store call reserves them, and they are compiled at their first use (chosen) | The script's agents peak at 191 MB, from 917. No query holds the memory while it waits for another node |

That needs the size before the compilation. The estimate from the syntax tree is 0.6 to 3 times the smallest `size_limit` that the library accepts, and 1.09 times for `\w`.
It also needs a seventeenth purpose, which I had meant to avoid: a store call waits for decoders, long frames and aggregates while it holds its regexes, and the holders of the other purposes make store calls.

My first version of `--extract` collected all matches of a message, since the library's iterator borrows the program. `(?<c>.)` on a line of 16 MB would have taken 400 MB.

### What it costs

7a553fae against the build with these fixes, which also has other fixes of the same day. Both are development builds, with 8 agents on the same 950 MB of logs, run alternately on a machine with a load average of about 300.
Each cell has the median and the range of the query's time in ms, from 15 runs of the flagship and 3 to 5 of the others, and then the agents' CPU time for one query. Statuses and exact counts were equal.

| Query | Before | After |
| --- | --- | --- |
| The flagship | 25 (16 to 31); 41 | 21 (14 to 31); 45 |
| `patterns` | 51 (47 to 76); 156 | 54 (36 to 73); 154 |
| `compare level:error` | 96 (76 to 136); 176 | 81 (75 to 108); 176 |
| `compare '{level:error}'` | 212 (200 to 230); 502 | 194 (186 to 210); 502 |
| A search with a regex | 131 (102 to 141); 418 | 120 (96 to 150); 406 |
| An export of 9,317 lines | 142 (96 to 166); 118 | 134 (94 to 218); 114 |
| `graph` | 245 (228 to 252); 897 | 243 (200 to 285); 923 |

So a query that does not wait costs the same, within the noise. Large ones pay by taking turns.

### What is still outside the total

24 clients with 17 kinds of queries on 400,000 linked traces took two agents of 7a553fae to 409 and 491 MB. After the fixes above, one agent had 374 MB. heaptrack showed up to 55 MB in the tables
with which concurrent scans look up the IDs of a page of traces. With those reserved, and with later changes to joins, the largest agent had 230 MB. Each figure is one run, so bugs 1424 and 1685 stay open.

- The state of files: 13 KiB for each, and 1 KiB for each file and query (bugs 1425 and 1495). With 19,990 files, an agent has 340 MB when idle, and 860 MB under 24 queries.
- An output that is `Bounded` relies on its stage. The winners of joins and the pages of searches are only divided among the queries, and a sender does not reserve the lines of a page of timelines.
- An aggregate counts as at most three quarters of its purpose's share, so the largest sample of `compare` is larger than its reservation.
