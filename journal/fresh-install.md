# The first answers of a new agent

## Problem

Any record of Docker's JSON could be the rest of a line that a rotation has split. So each snapshot parsed every unindexed predecessor on one thread, whatever its window,
and an agent with 72 hours of archives returned nothing for 182 s.

## Options

| Option | Result |
| --- | --- |
| Skip the check for unread archives | Rejected: a split line would count as two events |
| Join lazily, when a read reaches the end of a file | Rejected: reading the start of a file would decode its whole predecessor, under a lock |
| Defer the join of exactly those archives that an early answer leaves `pending` | Chosen. Each slice joins the files that it reads, after the indexer has read them. The final answer joins the rest, and reads its window again if a deferred join has changed an event |

A search with context, a follower and a node with shared files need the ends of files whatever their times, and still join all at once.

The next bottleneck was the first MiB of each archive, which decides its format. The indexer, the status and each query read all of them, each on one thread.
Now they divide the files between them, and use all idle slots.

## Figures

The flagship over `insitu-bench week --thinning 60`: 3,696 files, 5.3 GB of logs. The three builds ran at the same time, once, at a load average of 250 on 32 cores.

| Build | First timelines | The agent's CPU time until then |
| --- | --- | --- |
| Before | None in 50 s | Over 23.6 s |
| Deferred joins | 36.7 s | 11.1 s |
| Also parallel starts | 12.0 s | 9.7 s |

## Left

Before its first answer the agent has read 1.5 GB, more than the archives have. The first listing decodes the start of each archive on one thread, and a query repeats it rather than wait for the indexer's.
A format is read for every file, also outside the window. On a disk with 125 MB a second, the target of 5 s needs both to follow the window.
