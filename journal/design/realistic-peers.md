# The comparison on realistic logs

[earlier-figures.md](earlier-figures.md) has the method and the table. The geometric mean against the faster database went from about 0.7 to 1.66 and then
2.72. The first figure is from a busy machine, and the second from a run with a cold cache of the logs.

## The misses

Times are from the idle machine. Bytes and CPU times are from a busy one. A floor is an estimate from the bytes, and no prototype.

| Query | Time; peer | Profile | Floor with this index | What would lower it |
| --- | --- | --- | --- | --- |
| Flagship | 13 ms; 38 | 14 MB of index, 2 MB of logs, three rounds | About 8 ms | Fewer rounds |
| Pattern with a duration | 21; 33 | 23 MB of index, 130 ms of CPU | 10 | Tuples from the count round's columns |
| Pattern with a common phrase | 76; 86 | 67 MB of index: its columns are read for the count and twice for the join | 30 | The same |
| Top sessions | 505; 44 | 1.8 GB of logs | 100, for the kernel's copy | A column of hashes ([top-values.md](top-values.md)) |
| Top users | 102; 23 | 105,000 parsed lines, and 500 ms of CPU | 40 | A column on every node |
| Export | 255; 198 | 88 MB in 27 rounds of 4 MB, one after another | 100 | Requesting a page while the last is sent |
| Percentiles | 21; 20 | 8.5 MB of index, 150 ms of CPU | 15 | Stored sketches per block |
| Field names, span ID | 2.6, 6.0; 1.6, 4.5 | One or two rounds to 8 agents | 2, 3 | Nothing in the index |
| Flagship on gzip | 93; 38 | 560 ms of CPU against 95, for inflating 0.5 MB per line | 60 | Checkpoints every 256 KiB, for 0.7 points of size |

On gzip files the mean is 0.84. Queries that return lines are bound by inflation. Aggregates that read no log were also up to 2.7 times as slow there, with about the
same CPU time and bytes. Run in turn with plain files on a busy machine they were within the noise, so that run may have been disturbed.

## A third kind of data

707 MB from a generator written for the purpose: a CDN's ECS JSON, Go services' logfmt, kubelet in CRI format, and sshd in syslog.

| Query | Before | After |
| --- | --- | --- |
| `took>20s`, the worst | 1,269 ms of CPU | 28, with durations in columns |
| `--value took` | 2,514 ms of CPU | 240 |
| A ULID | 386 MB read | 222 MB, with a share for long IDs. Its classes are no longer left out while they fit in that share, which was not measured on these logs |

The logfmt node's index grew from 3.3% to 6.9%. Groups by an array, an IPv6 address or a field with many text values, a `--value` whose column was left out,
short substrings and prefixes of hex IDs still read the logs, in 190 to 420 ms.

## The generator's realistic variant

On 1.3 GB and a busy machine the mean was 1.5, with 13 queries slower than a peer, and 0.7 on gzip files. All answers agreed. The word directory
would need about twice its budget there, so UUIDs, span IDs and other IDs are left out, and a search for one reads 0.3 to 1.2 GB. The index is 5.8% of those logs already, so the budget stayed.

## The tidy logs, against 0.2.0

`insitu-bench classes --seed 90210 --history 15m`, at a load of 15 to 35: two runs of 0.2.0's release build around one of a build with fewer optimizations.
Most classes were slower than both runs of 0.2.0, the small ones by about 1 ms: a field under `not` took 3.7 ms against 2.2 and 2.4, the export 76 against 38 and 29,
and the flagship 18 against 15 and 14. Runs differ too much to say how much of that is the code.

## The spread between runs

A later release build gave means of 2.41, 1.71 and 2.18 in three runs, and 29.6, 27.7 and 12.2 ms for the flagship, while ClickHouse's stayed at 34 to 38 ms. The flagship's CPU time
varied as much, from 46 to 112 ms. The 2.72 above is a single run. On a second machine the means were 3.48, 1.90 and 2.20, and the flagship took 18.3, 15.5 and 17.8 ms.
An alternating comparison of the two builds was not finished, so a regression is not ruled out.

Release builds of 0.2.0 and of this version, twice in turn on an idle machine, confirm the slower classes: the export took 22 and 26 ms against 41 in the first new run, a regex on the message 2.7 and 2.4 against 4.6,
and the flagship 7.0 and 11.2 against 12.4 and 11.2. The tidy flagship against ClickHouse was 2.1 times as fast in one noisy run (41 ms, from 15 to 71).
