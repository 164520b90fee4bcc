# The incident and the week as benchmarks

## Problem

The key targets, the incident's p99 and cold queries on a week of logs, had no command in the repository. The incident ran from a script with a patched generator.
It had four of the ten sick nodes, and its logs rotated on the wall clock. A rotation changes the cost of queries for minutes, so two runs compared only by luck.

## Decisions

**The same logs for each run.** The live writers grow and rotate the files, so a second run would rotate a file of one minute instead of one hour.
Copying 8 GB doubles the disk space, and new logs for each run are other data. Each run therefore renames and truncates the files back to the history, and the writers,
which are pure functions of the time, catch up. The state is deleted too: a saved one would see the reset as lost lines, and two builds may differ in their index format.
Indexing again is the largest part of a short run's setup.

**The rotation is a trigger, not a phase.** The time of the load is known only after indexing, when the writers already run. On many machines the start is planned, so `--rotate-at` suffices.

**Slow disks.**

| Option | Why not |
| --- | --- |
| `io.max` of a cgroup | It needs a delegated `io` controller, which the test machine lacks. |
| FUSE with a rate limit | The agent treats a FUSE mount as remote and takes other paths, the index stays fast, and `bindfs` drops the page cache at each `open`. |
| A preloaded `pread` that sleeps | The first guess. It misses the logs, which the agent reads with raw `preadv2` calls and through mappings. |
| **A preloaded library that charges the thread's `ru_inblock`** | Chosen. It sees each block that really came from the disk, by any call, and charges it at the next `read`, `pread` or `clock_gettime`. |

Its first version slept, which the agent's scheduler takes for a blocked thread and not for a disk wait. It now waits as the parent of a `vfork`, in the state D.
The CPU time of the two slow nodes includes a `getrusage` for each look at the clock.

**Packet loss** is an nftables rule in the benchmark's own network namespace. The test machine's kernel has no `netem`, so the lossy nodes lack the 100 ms of delay of the fleet workload.

**Disk space.** With six full-size hosts, the short form took 10.7 GB. It now keeps three, among them the healthy payment and checkout hosts, on which useful answers wait.

**The week is checked by the reference evaluator,** since the generator's model has no aggregates, regexes or templates. `patterns` on realistic logs is `truncated`, because they have more
templates than an agent keeps; on 3.8 million events it said that a count may be 5 too low. So its check allows one in 10,000 events, and only for a truncated result.
The first run on 24 hours found a `complete` result with a count of 2,370 instead of 2,402, whose notice allowed for 4. The check stays exact for that status.
Thinning divides the traffic and keeps the files. At `--thinning 200` a file has 430 KB, and the cost per file dominates: the index was 7.1% of the logs.
