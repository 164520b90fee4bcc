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
