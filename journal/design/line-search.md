# Line search and export

8 full-size nodes on 8 cores, through the CLI. The other cores had a load of 30 to 130, so CPU time says more than wall time.
The export is `level:error --limit all`: 58,000 lines, about ten per block.

## The problem

Finding the keys read only stored lists, but reading the lines decoded the offsets and times of each line's block again: 87 MB
of index for 18 MB of logs. It also ran on one thread per node, through three maps.

## Changes

| Change | Effect |
| --- | --- |
| Read a page on several threads without the maps, and select the newest keys instead of keeping a heap | None that could be measured: 194 ms against 189, and 2.5 s against 2.4 for a million lines. It was kept because a page of gzip lines costs 1 ms per block; that gain was not measured. |
| The snapshot keeps the locators of the 20,000 newest keys of its last search | The export's CPU time fell from 532 and 515 ms to 297 and 314. Its wall time did not fall: 133 and 138 ms before, 154 and 157 after. |
| Short tasks, the newest of which run first on the calling thread | `level:error status>=500` took 2.8, 3.6 and 4.5 ms against 3.6, 4.4 and 7.6, taking turns. |

A task goes through its blocks in file order, and one task used to hold a segment's 9,600 stored rows. So all of them were
decoded before the sink could say that it had its 100.

Through an open connection, with all changes, the export takes 90 ms against 182 for 0.1.0.

## The CLI is the limit

We expected the agents to be the limit. In an export of a million lines they needed 1.3 s, and the CLI's one thread 2.6 s, of
which 28% was escaping the lines as JSON strings.

Rendering each message of 500 lines on four threads failed: 4.4, 3.9 and 5.4 s against 3.1, 3.0 and 3.1, with 2.3 s of system
time instead of 0.3. Waking threads for 125 lines each seems to cost more than it saves. It was not kept.

## The message regex against ClickHouse

`message~"tenant t-8[0-9]{2}$"` tests a variable part of a frequent message, which the index does not store. 70% of its profile
is the kernel copying those nodes' logs, and 11% is the search. ClickHouse reads a compressed column of messages instead.
Storing that would break the index's size limit, and mapping the logs is ruled out by truncation, so nothing was changed.
