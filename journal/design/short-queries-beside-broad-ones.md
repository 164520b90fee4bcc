# Short queries beside broad ones

The scheduler shares the processors in slices of milliseconds, but a reservation of memory lasts for a whole store call or round. Bugs 2121, 2122, 2125 and 2129 were calls that were too long or too many.
The options that were not chosen were rejected by reading, and none of this was measured on a large fleet.

## The first slice

The slicer assumes that the index answers a query without a regex. Whether it does depends on each segment's dictionary and columns.

| Option | Verdict |
| --- | --- |
| Decide it from the query's text | The same field is a column in one segment, and is read from the log in the next |
| A short first slice for every query | Each flagship would pay for a second slice, and a burst in the older part would still be one slice |
| Cancel a slice after some time or bytes | It wastes that work, and under load it hits cheap queries too |
| Stop before the blocks are read, if the plan's estimated CPU time exceeds 250 ms or a sixteenth of the timeout (chosen) | The store has that estimate already, to choose its threads. Cheap queries pay nothing |

The limit belongs to the thread and not to the query, so that no other call of the query sees it. It stops only the selections whose result the caller discards: the checks for ambiguous files remember their outcome in the snapshot.
The estimate knows nothing of the disk, so a plan just under the limit can still take seconds on a cold one.

## Span queries

| Option | Verdict |
| --- | --- |
| Rounds of about a second | Under load a round's duration includes its waits, so rounds would shrink until their fixed cost is all that is left |
| A semaphore for two thirds of the memory for joins (chosen) | The first pages of a query under 3 s old bypass it, so a small `graph` does not wait for a long round |
| A sender reserves the limit of its reply as `Purpose::Reply` | In an even fleet a reply has a small fraction of that limit, and the partitions of other joins would wait for it |
| A semaphore for a sender's reads, and a reservation of the actual reply (chosen) | It bounds the threads and their buffers too |

Both semaphores serve in the order of arrival. In the order of ranks, the last of many queries would not finish its first round, and would then have no range at all.
