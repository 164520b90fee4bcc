# Figures that the manual no longer has

**Problem.** The performance pages had 43 KB, and most of their figures were of the two builds of 0.2.0 (80d56be and f0cb4ee), which a reader took for today's. The manual now has one
table of targets. The older tables are kept here as they stood, with the targets of their time. "0.2.0" below is 80d56be, and "current" is f0cb4ee.

## One machine

### Realistic logs, against ClickHouse and VictoriaLogs

Over 37 queries, insitu is **2.3 times as fast** as the faster of the two databases (geometric mean), and slower in 6. On gzip files
it is **0.91 times** as fast, and slower in 21. The targets, 4 times with none slower and 2 times on gzip files, are missed.
So are the flagship's target of 3 times, and that of 2 times for three of the other patterns.

The table has the medians of three runs, whose means were 3.5, 1.9 and 2.2. On a second machine they were 2.4, 1.7 and 2.2, and the flagship took 30, 28 and 12 ms.

The logs are one hour of 8 nodes: 6.9 GB and 15 million events. They are public logs of Online Boutique, Train Ticket, OpenStack
and Kafka, replayed with new IDs and times, plus generated access logs, Postgres logs and wide JSON events. Each system runs alone
on an idle virtual machine with 8 cores and a warm page cache: insitu as 8 agents without its cache of results, ClickHouse 26.12 in the client's process, and
VictoriaLogs as a server. The databases have loaded parsed records into tuned tables, which is not timed, and their queries know which field has a word.
The counts of searches and patterns agree. Times are medians in milliseconds, and a ratio is the faster database's time over insitu's.

| Query | insitu | ClickHouse | VictoriaLogs | Ratio | insitu, gzip | Ratio, gzip |
| --- | --- | --- | --- | --- | --- | --- |
| Flagship | 18 | 42 | 172 | 2.4 | 80 | 0.52 |
| Pattern with a phrase | 20 | 44 | 279 | 2.2 | 102 | 0.43 |
| Pattern with a user ID | 20 | 29 | 39 | 1.5 | 36 | 0.82 |
| Pattern with `duration_ms>2000` | 30 | 32 | 131 | 1.1 | 90 | 0.36 |
| Pattern with `and not` | 20 | 91 | 260 | 4.6 | 91 | 0.99 |
| Pattern with a common phrase | 128 | 75 | 266 | **0.59** | 158 | 0.48 |
| Trace by ID | 5.7 | 6.4 | 8.3 | 1.1 | 14 | 0.47 |
| Recent trace by ID | 5.5 | 6.5 | 7.1 | 1.2 | 16 | 0.41 |
| An order ID as a word | 9.0 | | 17 | 1.9 | 18 | 0.94 |
| `order_id:…` | 4.0 | 38 | 5.9 | 1.5 | 13 | 0.46 |
| A UUID as a word | 7.1 | 350 | 14 | 1.9 | 8.6 | 1.6 |
| `user_id:…` | 9.1 | 105 | 89 | 9.7 | 34 | 2.6 |
| `client_ip:…` | 5.9 | 79 | 30 | 5.1 | 25 | 1.2 |
| An IP address as a word | 24 | | 1,049 | 43 | 87 | 12 |
| An IP address in the access log | 15 | 76 | 41 | 2.7 | 21 | 1.9 |
| `span_id:…` | 5.1 | 44 | 5.7 | 1.1 | 13 | 0.43 |
| An absent word | 2.4 | 17 | 14 | 5.6 | 2.6 | 5.2 |
| `level:error` | 7.6 | 45 | 49 | 5.9 | 22 | 2.1 |
| `deadlock` | 6.6 | 42 | 300 | 6.4 | 33 | 1.3 |
| `"connection reset by peer"` | 8.3 | 48 | 277 | 5.8 | 35 | 1.4 |
| `*NullPointer*` | 15 | 258 | 1,297 | 17 | 46 | 5.5 |
| A regex on the message | 17 | 45 | 384 | 2.6 | 403 | 0.11 |
| A substring of the URL, and a status | 31 | 42 | 199 | 1.3 | 224 | 0.19 |
| `duration_ms>2000` | 14 | 111 | 185 | 7.7 | 46 | 2.4 |
| `bytes_out>500000` | 17 | 162 | 233 | 9.6 | 38 | 4.2 |
| Errors with `-C 5` | 8.3 | | 213 | 26 | 13 | 16 |
| Export of all errors | 518 | 225 | 789 | **0.43** | 1,600 | 0.14 |
| Count by service and level | 12 | 59 | 69 | 4.8 | 15 | 4.0 |
| Errors per minute | 6.6 | 8.0 | 22 | 1.2 | 13 | 0.61 |
| Percentiles by route | 28 | 19 | 1,474 | **0.69** | 52 | 0.37 |
| Statuses in the access log | 11 | 14 | 23 | 1.3 | 9.8 | 1.4 |
| Top tenants | 22 | 22 | 62 | 1.0 | 36 | 0.62 |
| Top users | 74 | 23 | 101 | **0.32** | 169 | 0.14 |
| Top sessions | 280 | 52 | 159 | **0.18** | 846 | 0.06 |
| Top addresses in the access log | 44 | 53 | 275 | 1.2 | 59 | 0.89 |
| Top addresses of errors | 14 | 15 | 22 | 1.1 | 11 | 1.4 |
| Field names | 4.4 | | 2.8 | **0.65** | 4.3 | 0.66 |

These logs are not in the repository, and the index was tuned on them. `insitu-bench peers --variant realistic` makes the same comparison on
generated logs. Those have more IDs per byte than the index keeps, so there a search for an ID can be a scan, and the mean is lower: about 1.5 on a busy machine.

#### What is slow

| Query | Why |
| --- | --- |
| Groups by a field with nearly unique or long values, such as sessions or URLs | The field has no column, so its events are read: 1.8 GB for the top sessions. |
| Top users | The field has no column on some nodes, where its events are parsed. |
| An export | Each line is read from its log, in pages of 4 MB. The nodes read only one page ahead. |
| Field names, a trace, one ID | The rounds to 8 agents take 2 to 4 ms, whatever they ask. |
| Anything that returns lines of gzip files | Each line takes 0.13 to 0.25 MB of inflation, from the previous checkpoint. |
| Groups by an array or an IPv6 address, and a substring of under 7 letters in a variable word | Their events are read. |

### Generated logs

Every figure below comes from `insitu-bench`, which checks each answer that it times. The logs are
generated, and tidier than real ones. A *full-size* node writes 40 GB a day, or 1.7 GB an hour.

Except under The flagship query, "Realistic logs", Cost to the host, A node without an index and Archives,
the figures are of release 0.2.0, and have not been measured again.

The machine is an otherwise idle virtual machine with 32 AMD EPYC cores, 125 GB of memory and a virtio disk with
ext4. The measured processes share 8 of its cores. Unless a section says otherwise, the page cache is warm, and
a figure is a median, with the range in brackets. Runs often differ by 25%, with the load on the machine's host.

### Against ClickHouse, DuckDB and ripgrep

`insitu-bench peers --seed 11`: 8 full-size nodes, one hour, 13 GB of JSON. ClickHouse 26.12 and
DuckDB 2.0.1 have loaded the logs into tuned tables and run in the client's process. insitu runs as 8 agents,
and its client has an open connection. ripgrep 15.2 reads the same files, and only counts. The tools take
turns, so each finds the CPU's caches cold, and their answers agree.

The times, in milliseconds, are from the last of three runs, with 5 repetitions. The ratios are from all three.

| Query | insitu | CLI | ClickHouse | DuckDB | ripgrep | Best peer / insitu | Target | Floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Flagship | 14 (12-15) | 26 | 59 (54-125) | 115 (111-118) | | 4.5, 4.8, 4.2 | 5, missed | 6-9 |
| Broad join, 8 million events | 92 (70-107) | 96 | 380 (311-442) | 257 (232-344) | | 3.1, 3.1, 2.8 | 2 | 50 |
| Trace by ID | 2.1 (1.8-3.1) | 8.1 | 5.7 (5.1-7.7) | 2.6 (2.3-3.4) | 290 | 1.3, 1.3, 1.3 | 2, missed | |
| Field search | 3.4 (3.2-3.9) | 9.6 | 12 (11-18) | 31 (24-35) | 276 | 3.9, 4.0, 3.4 | 2 | |
| Rare token | 2.5 (2.1-3.0) | 10 | 13 (12-14) | 78 (64-82) | 272 | 4.4, 4.7, 5.2 | 2 | |
| Regex on the message | 100 (94-128) | 129 | 43 (42-52) | 107 (97-115) | 269 | 0.4, 0.3, 0.4 | | |
| Regex on the raw event | 267 (235-288) | 270 | | | 375 (341-446) | 1.2, 1.4, 1.4 | 1 | |
| Substring | 203 (189-217) | 206 | | | 385 (275-392) | 1.7, 1.5, 1.9 | 1 | |
| Regex on the message, gzip | 630 (571-662) | 612 | | | 7,206 (6,873-8,896) | 11.4 | 2 | |
| Regex on the raw event, gzip | 1,509 (1,417-1,631) | 1,547 | | | 8,116 (7,681-8,846) | 5.4 | 2 | 1,500 |
| Substring, gzip | 1,520 (1,468-1,621) | 1,490 | | | 8,219 (7,663-8,618) | 5.4 | 2 | 1,500 |

The CLI column adds the start of a process, a TLS handshake and NDJSON output. The *floor* is a prototype of the
index in one process, with no network, checksums or TLS, on logs with a sixth fewer lines. For gzip files it is
inflation at 1.1 GB/s per core. Plain scans run at 6 to 8 GB/s per core, bound by the kernel's copy. ripgrep reads gzip files through
`gzip` processes.

ClickHouse loads these logs in 261 s and DuckDB in 34 s, and neither pays for shipping them to one machine.

### The flagship query

`insitu-bench main-job`, on an idle virtual machine with 8 cores: 100 queries in a row on tidy logs in three formats,
each returning 100 timelines. Each cell has three runs, in which the two versions took turns.

| Milliseconds, p50 | Current | 0.2.0 |
| --- | --- | --- |
| Open connection | 9.4, 8.9, 7.1 | 9.0, 9.2, 8.0 |
| CLI | 24.0, 24.5, 22.5 | 21.7, 21.8, 20.6 |

The agents exchange 1.1 MB to return 0.5 MB of lines.

### Query classes

`insitu-bench classes --seed 90210 --repeats 9`: 8 full-size nodes in three log formats, 12 GB and 49 million
events, and a tenth of that. Times are in milliseconds, and CPU is the sum over the agents. Compared with these figures of 0.2.0,
most small queries now take up to 1 ms more, and the export over half as long again.

| Class | Query | Matches | Time | A tenth | CPU |
| --- | --- | --- | --- | --- | --- |
| Everything | `*` | 49,164,111 | 4.6 (3.8-7.0) | 3.0 | 18 |
| Word | `timeout` | 111,249 | 3.0 (2.3-4.0) | 2.0 | 8 |
| Rare word | an order number | 1 | 1.4 (1.4-1.9) | 1.7 | 6 |
| Absent word | `zeppelin` | 0 | 1.2 (1.1-1.7) | 1.1 | 1 |
| Phrase | `"charge failed"` | 19,361 | 2.2 (2.1-2.4) | 1.6 | 9 |
| Prefix | `author*` | 4,045,769 | 2.6 (2.3-3.0) | 1.9 | 4 |
| Substring | `*c0ffee*` | 96 | 308 (271-331) | 36 | 2,291 |
| Regex on the message | `message~"fail(ed\|ure)$"` | 58,082 | 3.3 (2.8-3.6) | 2.1 | 9 |
| Regex on the raw event | `~"[0-9]{3}77\W+currency"` | 40,926 | 310 (301-357) | 44 | 2,222 |
| Field | `service:payment level:error` | 19,361 | 2.1 (1.8-2.3) | 2.4 | 6 |
| Field with 1,000 values | `tenant:t-777` | 1,869 | 14 (11-17) | 4.5 | 73 |
| Range | `duration_ms>6000` | 5,442 | 20 (19-23) | 7.2 | 121 |
| Negation | `service:checkout status:* not status:200` | 19,360 | 1.9 (1.7-2.0) | 2.4 | 6 |
| Export | `level:error` with `--limit all` | 58,933 | 71 (61-90) | 15 | 266 |
| Percentiles | `stats --by route --value duration_ms` | 49,164,111 | 61 (56-64) | 13 | 408 |
| Trace by ID | | 1 | 1.4 (1.1-1.5) | 1.5 | 3 |
| One rare step | | 87,315 | 10 (9.2-11) | 6.8 | 26 |
| One broad step | | 4,046,565 | 71 (59-80) | 14 | 331 |
| `times` | 3 retries | 989 | 13 (12-14) | 9.3 | 42 |
| `then` | a broad step, then a rare one | 20,197 | 34 (30-38) | 10 | 106 |
| `within` | two broad steps | 3,973,523 | 93 (85-99) | 17 | 601 |
| `and` | a rare step and a tenant | 1,270 | 58 (52-65) | 13 | 216 |
| `and not` | two rare steps | 7,316 | 11 (9.4-13) | 6.3 | 26 |
| `or` | two rare steps | 20,212 | 7.4 (6.8-8.3) | 4.9 | 22 |
| Flagship | | 5,499 | 10 (9.0-12) | 6.9 | 29 |

All 25 answers at full size equal the reference evaluator's, and this seed was not used for tuning. Ten times the logs cost
at most 8.6 times the time. The busiest agent's memory for these queries rises from 37 MB to 56-61 MB.

Only the substring and the regex on the raw event read all the logs, and about 70% of a scan's time is the kernel's
copy. The range filter and the percentiles take 3 ns and 8 ns of CPU per event, of which reading and unpacking the columns is
about a third and a fifth. A long export is limited by one thread of the CLI, to about 500,000 lines of NDJSON a second.

#### Untidy logs

`insitu-bench classes --history 10m --seed 91 --variant NAME`, 2 to 4 GB each. All 25 classes equal the reference
evaluator, except in the last row, whose hot trace is too large for it.

| Variant | Index | Indexing, MB/s per core | Flagship, ms | Regex on the message, ms |
| --- | --- | --- | --- | --- |
| `json-only` | 3.5% | 408 | 8.4 | 2.5 |
| `many-templates` | 4.6% | 150 | 17 | 22 |
| `one-line-per-span` | 5.2% | 403 | 9.1 | 3.1 |
| `short-lines` | 6.3% | 252 | 8.0 | 2.4 |
| `long-lines` | 1.6% | 167 | 14 | 46 |
| `hot-trace,burst` | 3.9% | 319 | 13 | 3.1 |

### Seven days on one node

#### Realistic logs

Seven days of them have not been measured. `insitu-bench retention --variant realistic --history 36h --gzip-level 3 --seed 77` has **36 hours**, or 59 GB,
on an idle 8-core virtual machine. The index is 5.5% of the logs. Building it took 11 minutes, at 42 MB/s per core.

| Query | Cold | Warm, one run | Read from disk | Memory | Target for 7 days |
| --- | --- | --- | --- | --- | --- |
| Flagship, 10,071 matches | 519 ms (514-541) | 878 ms | 70 MB | 157 MB | 3 s |
| Trace by ID | 6.7 ms (6.7-7.5) | 2.6 ms | 0.2 MB | 36 MB | 100 ms |
| Absent word | 71 ms (68-71) | 33 ms | 25 MB | 124 MB | 100 ms |
| Phrase, 970,008 matches | 142 ms (141-150) | 81 ms | 37 MB | 120 MB | 2 s |

In proportion, 7 days would take 2.4 s for the flagship, 0.7 s for the phrase and 0.3 s for the absent word, which would miss its target. That is an extrapolation.

#### Tidy logs

These figures are of release 0.2.0. `insitu-bench retention --seed 77`: 250 GB of logs, which take 31 GB on disk, since all but the last two hours are compressed.
The index is 3.94% of the uncompressed size. Before each of three cold queries, the agent is restarted and its files are evicted
from the page cache. The machine's other cores were busy, and its host may still cache the disk.

| Query | Cold | Warm | Read calls | Disk requests | Read from disk | Memory | Target, cold |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Flagship, 47,096 matches | 1.13 s (1.09-1.20) | 0.86 s | 4,546 | 2,099 | 134 MB | 169 MB | 3 s |
| Trace by ID | 12 ms (12-13) | 4.7 ms | 21 | 22 | 0.9 MB | 37 MB | 100 ms |

A restarted agent answers its first query within 0.1 s. The flagship's time is mostly the join of over 5 million tuples.

#### On a cloud disk

The same benchmark on an idle 8-core virtual machine, with all files on a disk that is limited to 3,000 operations and
125 MB per second. It had space for three days. Run the benchmark with `--history 1d --logs DIR --state DIR`, limit the disk, and
run it again.

| Query | Logs | Cold | Read calls | Disk requests | Read from disk |
| --- | --- | --- | --- | --- | --- |
| Flagship | 1 day, 38 GB | 252 ms (244-308) | 1,304 | 1,015 | 42 MB |
| Flagship | 3 days, 114 GB | 565 ms (490-574) | 1,880 | 1,451 | 69 MB |
| Trace by ID | 1 day | 5.5 ms (5.3-6.4) | 7 | 8 | 0.7 MB |
| Trace by ID | 3 days | 11 ms (9.3-11) | 17 | 18 | 0.8 MB |

About 950 of the flagship's read calls fetch its 100 timelines. For 7 days, its 134 MB would take 1.1 s on this disk, so the
query should take about 2 s. That is an extrapolation.

### Cost to the host

#### Realistic logs

`insitu-bench host --variant realistic,proxy --live-duration 90s`: one full-size checkout node with wide events. One run is on an idle 8-core virtual machine, and one on 8 cores of a busy one.

| Measure | Idle | Busy | Target |
| --- | --- | --- | --- |
| Indexing live logs, share of a core | 1.7% | 1.3% | 1%, missed |
| Backfill of plain and of gzip files, MB/s per core | 105 and 70 | 95 and 80 | 150, missed |
| Memory while indexing live logs | 37 MB | 56 MB | 64 MB |
| Peak memory, with backfill and 64 clients | 208 MB | 192 MB | 256 MB |
| Index size, plain and gzip | 6.4% and 6.7% | 6.3% and 6.8% | |
| A log writer's p99 `write` time, with an overloaded agent and with none | 91 and 89 µs: 1.02 | 30 and 25 µs: 1.20 | 1.1, missed in one run |
| Its longest `write`, with an overloaded agent and with none | 3.8 and 1.7 ms | 8.3 and 0.2 ms | |

One thread indexes 30 minutes of each of the generator's realistic logs at these rates, merges included. They are from three runs of
`cargo run --release -p insitu-storage --example backfill -- DIRECTORY` on the idle machine, and all miss their targets.

| Log | MB/s | Target |
| --- | --- | --- |
| Wide events in JSON; in logfmt | 121 (110-144); 103 (80-109) | 150 |
| Access log | 37 (33-39) | 150 |
| The gateway's JSON; Java text; Postgres | 157 (141-166); 87 (73-121); 51 (37-54) | 250 |

On the replayed public logs, the index is 3.8% of all logs and 6.7% of those of the worst node. The targets are 3.5% and 6.5%. The default budget holds
that node's 7 days, which take 10 GB. The index has more sizes.

#### Tidy logs

`insitu-bench host --live-duration 60s`: one full-size node with 38 minutes of JSON logs, in one run on the idle 8-core virtual machine.

| Measure | Result | Target |
| --- | --- | --- |
| Indexing live logs | 0.73% of a core | 1% |
| Backfill of plain and of gzip files | 296 and 226 MB/s per core | 400 and 250, missed |
| Memory while indexing live logs | 31 MB | 64 MB |
| Peak memory, with backfill and 64 clients | 186 MB | 256 MB |
| Index size, plain and gzip | 3.57% and 3.82% | 4% |
| A log writer's p99 `write` time, with an overloaded agent and with none | 52 and 50 µs: 1.04 | 1.1 |
| Its longest `write`, with an overloaded agent and with none | 3.1 and 0.6 ms | |

### A node without an index

Eight full-size nodes with tidy logs, on an idle 8-core virtual machine. One of them has one core and 24 hours of hourly gzip files, and starts without an index.
Then `insitu-bench load --slow 0 --duration 20s` sends two flagships a second. All 120 answers of three runs were right.

| Slowest query of each run | Result | Target |
| --- | --- | --- |
| Useful answer | 42, 42 and 44 ms | 500 ms |
| Final answer | 9.8, 11.5 and 10.9 s | 15 s |

With a node that also runs payment, whose logs the steps search, the slowest final answers took 14.6 and 15.1 s on a busy machine.

On a realistic week of 6.9 GB whose newest two hours are full-size, with a cold page cache and 8 cores of a busy machine, a new agent returned the flagship's newest 100 timelines
after 4.0 s (target 5 s), and its complete answer after 13.8 s. That is a single run. Extrapolated to a full week of 280 GB, it is about 9 minutes (target 10). A slow disk takes longer.

### Archives

`insitu trace ID` on one indexed file with 0.4 GB of wide events, on a busy machine. The target is five times the time in ordinary gzip.

| Compression | Median of 31 traces | Slowest | Checkpoints, as a share of the log |
| --- | --- | --- | --- |
| gzip, level 6 | 2.8 ms | 8.4 ms | Under 0.5% |
| gzip, one deflate block | 3.0 ms | 5.5 ms | Under 0.5% |
| zstd, level 3 | 8.3 ms | 13 ms | 0.31% |
| zstd, level 9 | 16 ms, missed | 78 ms | 0.73% |

### `patterns` and `compare`

On the amplified real logs (6.9 GB, 15.3 million events, 8 agents) on 8 cores that other processes also used, built without LTO.
Each cell has the medians of two sets of runs, by `stats.elapsed_ms`. The flagship has 583 matches.

| Command | Time in ms | Logs read |
| --- | --- | --- |
| `traces FLAGSHIP` | 26, 31 | 1.9 MB |
| `patterns 'service:paymentservice retrying'` | 27, 25 | Only the examples |
| `compare FLAGSHIP` | 235, 291 | 49 MB |
| `patterns '*'` | 3,821, 4,755 | 2.6 GB |

On 100 machines with an hour of realistic logs, two of them still indexing, the medians of six runs were 160 ms for the flagship,
517 ms for `compare`, and 628 ms for `patterns` of the retries. `patterns '*'` did not finish within 20 s there, and two agents reached 350 MB.

`compare` reads every event of up to 2,000 traces, so `--sample` sets its time.

### Index sizes

| Log | Index, as a share of the log's bytes |
| --- | --- |
| The generator's services: JSON of 237 and 269 bytes a line; text of 223; logfmt of 227 | 3.7% and 3.6%; 4.1%; 4.0% |
| JSON with one line per trace; 140-byte lines; 5 KB lines; text with 4,096 more templates | 5.4%; 6.5%; 1.6%; 4.6% |
| An hour of amplified real logs: OpenStack and Kafka; Train Ticket; Online Boutique; access and Postgres logs; wide JSON events | 1.8%; 2.2%; 3.1%; 4.7%; 6.7% |
| The generator's `realistic` variant: checkout; payment; gateway; access log | 5.7%; 5.4%; 5.0%; 6.9% |

## Fleets

Each agent had its own virtual machine with one AMD EPYC core and 4 GB, at least one full-size hour of logs and a live writer. Each row is one run.

### On 100 machines

These figures are of f0cb4ee. The load and the network are those above.

#### One slow node

Tidy logs of 4.5 hours, compressed at level 1, and about 70 queries for each row. None was refused. The last two columns are the final answer of release 0.2.0, which has no earlier one.

| Conditions | Useful answer, p50 | p99 | Final answer | 0.2.0, p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Idle and healthy | 89 ms | 189 ms | | 123 ms | 334 ms |
| Every host 60% busy, in a build without link-time optimization | 143 ms | 349 ms | | 174 ms | 435 ms |
| The same, with saturated payment and checkout hosts, in the release build | 159 ms | 412 ms | | 187 ms | 1,138 ms |
| One link with 10% loss and 100 ms of delay | 98 ms | 285 ms | p99 1.4 s | 281 ms | 1,016 ms |
| One cold disk at 20 operations a second | 129 ms | 262 ms | p50 5.6 s; once it named that node `stalled` | 1.3 s | 11 s |
| One paused payment node | 89 ms | 277 ms | p99 0.9 s | | |
| One agent without its index | 113 ms | 236 ms | p50 17 s, p99 26 s | refused | refused |

A node that is slow for a cause that it cannot see, such as a CPU quota, delays every useful answer by about 300 ms. That figure is from the simulation.

#### Three regions

Tidy logs, with each service in all regions. The round trips are 65, 80 and 140 ms, and the farthest node is 80 ms from the client.

| Conditions | Final answer, p50 | p99 | Missing nodes |
| --- | --- | --- | --- |
| Healthy, the worse of two runs | 383 ms | 496 ms | None |
| The two far regions cannot reach each other | 395 ms | 696 ms | None |
| A payment node cannot reach three others | 407 ms | 545 ms | None |
| One region is cut off | | at most 1.2 s | Its 33 |

The first row's targets, 300 and 450 ms, are missed. Release 0.2.0 takes 963 and 1,373 ms.

#### Broad queries

Tidy logs, one hour, on idle hosts.

| Query | Newest 100 | Estimate | Exact count | Bytes in all | Into the busiest agent |
| --- | --- | --- | --- | --- | --- |
| `{tenant:t-3}`, about 9 million events | 240 ms | 282 ms | 769 ms | 99 MB | 3.1 MB |
| That step, `then` itself | 181 ms | 261 ms | 1,114 ms | 182 MB | 4.0 MB |

A regex on the raw events of 4.5 hours has its first match after 331 ms, and at its timeout every node has a searched range.

### Larger fleets and other loads

The remaining figures are of release 0.2.0, on tidy logs and idle hosts, with rotation every 10 minutes. They have not been measured again.

#### The flagship on 1,000 machines

Twenty users each send a query every 10 s, to a random coordinator.

| Queries | p50 | p99 | Slowest | Target for p99 |
| --- | --- | --- | --- | --- |
| 300 | 169 ms | 439 ms | 758 ms | 500 ms |

The run includes one rotation, at which all machines compress a file in the same seconds. Outside those 6 s, the slowest query took 309 ms.
Every answer had a timeline of 300 to 321 nodes, whole and in order.

A query moves 5.2 MB between agents, its 3.4 MB of returned lines included in compressed form: 0.5 MB in the count round (31 ms),
1.8 MB in the join (26 ms) and 2.8 MB in the fetch (61 ms). The target is 6 MB without the lines. Over 280 queries the answers reported
1.446 GB, and the kernels counted 1.499 GB, of which 0.046 GB were pings.

#### Broad joins

| Join | Trace IDs | Runs | Slowest | Bytes in all | Into the busiest agent |
| --- | --- | --- | --- | --- | --- |
| One broad step | 4.8 million | 7 | 473 ms | 109 MB | 1.6 MB |
| With a rare step | 4.8 million and 20,000 | 9 | 240 ms | 5.2 MB | 1.2 MB |
| With a second broad step | 4.8 million twice | 6 | 573 ms | 217 MB | 2.4 MB |
| Every trace | 110 million | 3 | 2.3 s | 2.4 GB | 21 MB |

The targets for the first three are 2 s and 5 MB. In the last, no agent held over 98 MB. Under 16 concurrent exports of the third on 48 owners,
an agent held at most 173 MB, against a target of 256. That was measured on 200 machines.

#### Overload on 1,000 machines

| Offered per second | Times the peak | Complete answers per second | Share of the peak | p50 of an answer | p50 of a refusal |
| --- | --- | --- | --- | --- | --- |
| 45 | 1.1 | 39.9 | 93% | 0.6 s | 126 ms |
| 70 | 1.6 | 42.7 | 100% | 1.2 s | 30 ms |
| 350 | 8.2 | 36.9 | 86% | 1.6 s | 5 ms |

Each stage lasted 15 s, and every other query was refused. The target is 80% at five times the peak.

#### Without queries

Over 40 s, the median and the highest of all 1,000 agents:

| | CPU, of one core | Received payload | Memory |
| --- | --- | --- | --- |
| Logs unchanged | 0.45%, 0.85% | 326 and 377 bytes/s | 37 and 44 MB |
| Indexing 40 GB a day on average | 1.05%, 2.4% | 326 and 375 bytes/s | 39 and 49 MB |

The targets for an idle agent are 1% and 5 KB/s. After all agents were killed and restarted at once, `insitu status` was complete again in 0.6 s.

#### Scaling

![Flagship latency at 100 and 1,000 machines](scaling.svg)

| Machines | Queries | p50 | p99 | Bytes between agents | Returned lines |
| --- | --- | --- | --- | --- | --- |
| 100 | 152 | 111 ms | 350 ms | 2.1 MB | 2.4 MB |
| 100, in two sites 30 ms apart | 60 | 245 ms | 517 ms | 2.2 MB | 2.6 MB |
| 1,000 | 300 | 169 ms | 439 ms | 5.2 MB | 3.4 MB |

From 100 to 1,000 machines the p50 grows 1.5 times, against a target of 2. The test network delays some first large bursts between two
machines by 220 ms, which shows in the p99 of the smaller cluster.

**Extrapolation, not measured.** At 2,000 servers the relays' fan-in grows by a factor of 1.4 and the timelines stay the same, which
suggests a p50 of about 190 ms for a one-hour window. Seven days of retention do not change that query. A seven-day *window* has 168
times the tuples, about 22 million, so it should take one node's seven-day time plus a
join like the third above: about 2 to 3 s on a fast disk.

## The simulation

These tables were printed at several commits up to 9075c380. The rows of broad joins predate bundles and prefix sets.

### Pauses

The table shows the virtual time that pauses add to the final answer on 100 simulated nodes: p50 / p90 / maximum of 100 seeds, in ms. They start at
a random point of the query, and include its coordinator in every fourth seed.

```sh
cargo test --release -p insitu-cluster -- --ignored --nocapture print_stall_costs
```

| Paused nodes | Semi-join | Join on 8 owners |
| --- | --- | --- |
| One | 688 / 743 / 762 | 689 / 838 / 883 |
| Ten at once | 737 / 822 / 980 | 734 / 880 / 979 |
| Ten within 200 ms | 866 / 920 / 1,009 | Not measured |
| Ten within 600 ms | 1,122 / 1,283 / 1,483 | Not measured |

### Traffic

From the simulation, which counts each message with 32 bytes of framing and no compression. The flagship has 100,000 retries and
20,000 failures, and returns 100 traces of 3 short lines. `a` and `b` have 5 million traces each on all nodes, and `rare` has 2,000.

```sh
cargo test --release -p insitu-cluster -- --ignored --nocapture print_traffic
```

Each cell is messages / MB in all / MB into the busiest agent. A forced filter also forces a call for its source.

| Query | Plan | 100 nodes | 1,000 nodes | 2,000 nodes | 10,000 nodes |
| --- | --- | --- | --- | --- | --- |
| Flagship | default | 636 / 1.3 / 0.6 | 5,422 / 3.7 / 0.7 | 10,394 / 6.2 / 1.5 | 50,665 / 19.0 / 1.7 |
| Flagship | flat fan-out | 568 / 0.8 / 0.6 | 5,189 / 2.6 / 0.8 | 10,166 / 4.7 / 1.7 | 50,280 / 17.4 / 2.7 |
| Flagship | no filter | 641 / 2.8 / 1.4 | 5,367 / 4.5 / 1.5 | 10,394 / 6.2 / 1.5 | 50,665 / 19.0 / 1.7 |
| `{a}` | default | 6,558 / 64.0 / 1.6 | 21,802 / 73.3 / 1.3 | 39,869 / 83.1 / 1.2 | 119,535 / 234.0 / 3.9 |
| `{a} then {rare}` | default | 921 / 1.0 / 0.3 | 8,233 / 5.0 / 0.4 | 16,351 / 9.4 / 0.5 | 115,271 / 126.4 / 7.0 |
| `{a} then {rare}` | sorted set | 1,119 / 1.0 / 0.3 | 10,265 / 5.2 / 0.4 | 20,443 / 9.7 / 0.5 | 104,139 / 47.2 / 1.1 |
| `{a} then {rare}` | Bloom filter | 1,119 / 1.7 / 0.7 | 10,277 / 6.3 / 0.8 | 20,443 / 11.3 / 0.8 | 101,341 / 50.8 / 1.3 |
| `{a} then {rare}` | no filter | 21,198 / 103.2 / 2.0 | 20,002 / 127.5 / 2.3 | 35,192 / 131.2 / 2.0 | 119,564 / 236.6 / 3.9 |
| `{a} then {rare}` | no filter, one owner | 9,661 / 98.6 / 55.1 | 18,796 / 115.5 / 58.7 | 23,990 / 122.1 / 60.6 | 88,759 / 195.2 / 61.0 |
| `{a} then {b}` | default | 41,845 / 220.7 / 4.6 | 26,150 / 246.5 / 3.5 | 42,780 / 254.8 / 3.5 | 159,584 / 420.3 / 3.9 |
| `{a} then {b}` | direct shuffle | 29,485 / 112.3 / 2.4 | 149,451 / 135.2 / 2.7 | 279,368 / 149.0 / 2.8 | Not measured |

In `print_broad_traffic`, each of 5 million traces has 18 or 19 events of `a` on random nodes of 1,000, and the query has revisions. Each cell is MB so far / MB into the busiest agent.

| Query | Newest range | Estimate | Exact count |
| --- | --- | --- | --- |
| `{a}` | 3.5 / 0.8 | 12.3 / 0.8 | 638 / 3.8 |
| `{a} then {a}` | 2.9 / 0.5 | 11.9 / 0.9 | 2,053 / 10.1 |

A result's `network_bytes` counts the same messages, except `End` and those of a relay or owner whose reply was discarded.

## Parts

The reference pages had these without a commit.

### The parser

Instructions per line for parsing alone, from memory, counted by `valgrind --tool=cachegrind` on up to 1.5 MB of each input.
`cargo run --release -p insitu-formats --example throughput -- FILE` prints the same loop's speed in MB/s on your machine.

| Input | Instructions per line |
| --- | --- |
| Generated JSON | 1,940 |
| Generated logfmt | 2,070 |
| Generated logfmt in Docker | 3,170 |
| Generated Java text with `key=value` pairs | 2,440 |
| Kafka's log4j text | 2,890 |
| Postgres in syslog | 3,480 |
| nginx access log | 5,820 |
| Apache access log, with few similar lines | 9,640 |

### Listing and reading files

Queries share what they have derived from indexed files, unless their user is limited to access groups. A rare one-hour search takes 9 ms of CPU on an agent with 10 growing logs and 7,000 watched files, and 21 ms if they are plain.
That includes about 3 ms as its own coordinator, and is the median of 100 searches on a busy machine.

| Measure | Result |
| --- | --- |
| A full listing of 1 file; of 200 files | 12 µs; 0.44 ms |
| Restart and first listing of 200 files, 169 of them gzip | 2 ms, one read of 223 KB, no log file opened |
| Recording the checkpoints of 96 MB of wide JSON events (20 MB as gzip) | 0.34 to 0.40 s of CPU; 0.48% of the content |
| Fetching a line from that file | 0.7 ms of CPU, and 88 KB in 6 reads |
| Counting a literal in 1.87 GB of JSON (249 MB as gzip), on 8 threads; on 1 | 0.28 s; 2.3 s (`rg -z`, version 13: 11 to 15 s) |
| Page cache left by a cold scan of 1 GB | Under 15 MB |

Measured with `cargo run --release -p insitu-logfiles --example measure -- DIRECTORY` on a shared 32-core AMD EPYC virtual machine
with ext4 and, but for the last row, a warm page cache.

### Linked IDs

A step that matches 5 million request IDs on 200 nodes moves about 380 MB, and under 5 MB into any agent.
