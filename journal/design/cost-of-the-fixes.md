# What the fixes of 0.3.0 cost the main job

`insitu-bench main-job --history 15m` ran on f0cb4ee and c5ca3cd in turn, three times each, with 8 agents on 8 of 32 cores and a load average of about 8.
The last run of c5ca3cd had the logs of the next hour.

| | f0cb4ee | c5ca3cd |
| --- | --- | --- |
| Open connection, p50 | 9.7, 10.6, 10.1 ms | 12.0, 11.8, 12.3 ms |
| Open connection, p99 | 14.0, 13.2, 12.0 ms | 13.9, 13.6, 17.0 ms |
| CLI, p50 | 29.0, 28.6, 28.8 ms | 28.7, 30.5, 30.9 ms |
| Agents' CPU per query | 33.7, 38.0, 36.1 ms | 41.1, 41.3, 39.5 ms |

Indexing time, index size, network bytes and peak memory did not change. The fixes were not timed apart. The logs were at rest,
so the figures lack the checks of growing files that bug 808 added.

`insitu-bench classes --history 2m` gave no comparison: in 2 of 3 runs of each commit, it stopped because a repeated query gave other results.
In a check by hand on agents that had just started, 60 answers had the same lines in two orders. The likely cause is the measured clock offsets; that was not confirmed.

## What the fixes of 0.4.0 cost it

`insitu-bench main-job --cli-only --binary FILE` ran on three release builds in turn, three times each, with 8 agents on 8 of 32 cores and the logs in memory. Nothing else ran.

| | 9d7d743 | 7a553fae (0.4.0) | 166fc3a8 |
| --- | --- | --- | --- |
| One hour, p50 | 42.2, 32.2, 36.0 ms | 27.8, 27.2, 27.6 ms | 28.1, 29.8, 27.8 ms |
| One hour, p99 | 50.3, 37.4, 45.7 ms | 40.8, 32.0, 38.1 ms | 33.5, 38.3, 35.4 ms |
| 15 minutes, p50 | 25.1, 27.8, 36.2 ms | 24.0, 25.4, 30.4 ms | 25.6, 25.8, 27.1 ms |
| Start and indexing of the hour | 10.3, 9.7, 9.9 s | 8.2, 8.0, 8.4 s | 8.4, 8.4, 8.2 s |

The median query was slower than in 0.4.0 in five of six pairs, by 1 to 9%. Eight healthy agents with three files use little of the speed work, which is for large fleets. The fixes were not timed apart.

## The last check of those fixes

On 166fc3a8, the 147 earlier cases and the 149 scripts of earlier bugs passed. The load of `tests/promises` had no violation in 120 runs of CI's seed on 0c1aff52, and an independent test ran seven longer ones, with 5,261 queries, on 6442da93.

Each independent test of a group of fixes found regressions: 27 in the last six. Thirteen fixes were undone for that, in whole or in part. No independent test has seen those undoings and the last repairs, which are 1f483381 and the commits after 6442da93.
