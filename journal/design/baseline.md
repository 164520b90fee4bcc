# The baseline commit

The tag `baseline` is commit `9d7d743307a5`: the first version that answers the flagship query from the index,
on a real cluster, with a benchmark that checks its answers. Later versions are measured against it.

`insitu-bench main-job`, 8 agents on 8 cores of an otherwise idle 32-core AMD EPYC virtual machine, 13.4 GB of
JSON logs (one hour), warm page cache, 100 queries per run, 5,623 matches. Three runs:

| Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Open connection, p50 | 27.4 ms | 30.7 ms | 28.7 ms |
| Open connection, p99 | 31.6 ms | 37.7 ms | 32.9 ms |
| CLI wall time, p50 | 41.4 ms | 44.3 ms | 43.5 ms |
| Count, join and fetch rounds | 5.2, 7.4, 8.7 ms | 6.1, 9.9, 8.9 ms | 5.2, 9.1, 8.3 ms |
| Agents' CPU per query | 66 ms | 69 ms | 66 ms |
| Bytes between agents | 2.19 MB | 2.29 MB | 2.16 MB |

Each query read 1.24 MB of logs and 10.3 MB of index. The index took 460 MB, or
3.4% of the logs. The agents' sockets received 1.002 times the bytes that the queries reported.

Before the index existed, the same query took 1.03 s on a thirtieth of the logs, on a heavily loaded machine.
