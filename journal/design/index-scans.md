# Queries that the index does not decide

Times are from one thread on one node-hour (1.56 GB, 6.6 million events, in tmpfs), on a machine under a load of 100 to
190, with `rg -j1 --no-mmap -c` run right after. Both varied by up to 2x between runs.

## Regexes and substrings

ripgrep took 220 ms, of which 153 ms was the kernel's copy. That leaves 10 ns per event for everything else.

The first version listed every unknown row, searched its bytes for a lower-case literal with the regex engine, and decided
each row. It took 1,038 ms for `message~"tenant t-8[0-9]{2}$"`, 817 ms for `~"u-10021\d+"` and 558 ms for `*00213*`.

Three changes were made together:

- A row whose shape cannot match without a hit is never visited. The block is searched in pieces of 128 KB, and only hits
  are mapped to rows. Times are decoded at the first hit.
- Where values are substrings of the raw bytes, the query's own regex, without its anchors, is the prefilter. So its hits are
  nearly all matches, and the engine keeps its case-sensitive literal search.
- A literal is searched without letter case by testing three of its bytes in 64 positions at once.

| | Before | After | With the next two changes | ripgrep in those two runs |
| --- | --- | --- | --- | --- |
| `message~"tenant t-8[0-9]{2}$"` | 1,038 | 393 | 303 | 317, 261 |
| `~"t-8[0-9]{2}x"` | 836 | 334 | 254 | 233, 301 |
| `~"u-10021\d+"` | 817 | 364 | 288 | 203, 309 |
| `*00213*` | 558 | 430 | 359 | 231, 490 |

The next two changes were to align the read buffer with the file offset and to test the 64 positions with one fold instead of
an array. Their gains are within the noise of this machine, and were not separated. Per byte, a scan is now level with
ripgrep, and the kernel's copy is 60% of its profile. It is faster only where shapes rule out files or blocks.

## Aggregates

The first version added each row to the aggregate. Now a block that lies in one bucket is added from its postings, and
other rows are grouped by shape, bucket and number first.

| | Before | After |
| --- | --- | --- |
| By level | 609 ms | 1.4 ms |
| Per minute | 192 ms | 7.7 ms |
| By field name | 3,479 ms | 2.8 ms |
| By route, with percentiles of `duration_ms` | 1,061 ms | 289 ms |

## Threads

The calling thread runs its query's tasks, and borrows only pool threads that are idle. A plain work queue would make a
query wait behind another's hung read or blocked consumer. A thread is borrowed per 0.75 ms of estimated work. With
0.25 ms, three of eight agents on eight cores waited 2-3 ms to start their fetch; the gain of the change was not
measured on its own.

## Not built

Results of scans are not kept between a snapshot's calls, because the caller already holds small sets of tuples between
rounds. Bytes that are inflated only to reach an offset are not counted as read.
