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

The flagship over `insitu-bench week --thinning 60`: 3,696 files, 5.3 GB of logs, in the page cache. The builds alternated on 8 cores of a busy machine, only twice each.
These logs are so thin that the newest 100 timelines span about a day, which has to be indexed first.

| Build | First timelines, s | The agent's CPU time until then, s | 100 timelines, s |
| --- | --- | --- | --- |
| Before | 9.6, 6.8 | 18.2, 18.4 | Over 25 twice |
| Deferred joins | 7.1, 5.2 | 9.5, 8.7 | Over 25, 21.1 |
| Also parallel starts | 2.0, 2.2 | 6.1, 5.1 | 8.1, 9.1 |

The last build also had the other changes of that time. At a load average of 250 on 32 cores, the first timelines took over 50, 36.7 and 12.0 s.

## Left

Before its first answer the agent has read 1.1 to 1.5 GB, more than the archives have. The first listing decodes the start of each archive on one thread, and a query repeats it rather than wait for the indexer's.
A format is read for every file, also outside the window. On a disk with 125 MB a second, the target of 5 s needs both to follow the window.
