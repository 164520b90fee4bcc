# Error lines, sectors and smaller tables

## Problem

The week had been measured only thinned, which hides every cost per event. So each query was run on 8 full-size hours (15.1 GB, 6 of them in a past day, seed 1)
after a restart. The requests and bytes come from `strace` of the agent with a simulated page cache, by part of the segment (`insitu_index::parts`), since other
processes shared the disk. A week is 21 times those hours.

| Query | Requests; MB | A week on the slow disk (computed) | Cause |
| --- | --- | --- | --- |
| `patterns` | 69% of the logs, 94 s of CPU | Over 300 s | Rows whose shape does not decide their template lie in every block |
| Regex on errors | 10,495; 117 | 30 to 73 s | One piece of an archive, and two reads of columns, for each few errors |
| `patterns level:error` | 7,066; 135 | 49 s | The same |
| A customer, 2,721 lines | 13% of the logs | | The word directory names blocks of 1 MB |
| An absent number or UUID | 4% of the logs | | Streams with short lines had left those classes out |
| Flagship by hour | 181; 8.7 | 1.5 s | Keys of 16 bytes, and 1.4 MB of tables for each recent segment |

## Changes, on the same logs

Each changes other parts, so its gain is that of its parts.

| Change | Before | After | Index, as a share of the logs |
| --- | --- | --- | --- |
| Error lines | Regex: 10,495 requests, 117 MB, 2.7 s of CPU. `patterns level:error`: 7,066; 135; 2.9 | 360; 30; 0.4. 449; 32; 0.5 | +0.15% |
| Sectors | Customer: 2,001 MB of logs. An order ID: 1.0 MB | 742 MB, of which 627 are the streams of the next row. 0.1 MB | +0.22% |
| Short IDs are kept up to 2% | Seed 9, 6 hours: an absent number 315 MB, an absent UUID 126 MB | 0.1 MB, and none. The customer: 0.72% of the logs, from 11.5% | Not measured alone |
| Sizes in place of positions, in packed columns | A recent segment's table: 828 KB | 483 KB | -0.02% |
| Sorted texts, read by page | Phrase: 1.7 MB of texts | 0.1 MB | -0.01% |
| Bit-packed keys; varints in details | Flagship: 4.3 MB of keys | 3.6 MB | -0.02%; -0.06% |
| One list of postings for a stored list's shapes | Phrase: 0.2 MB | Under 0.05 MB | |
| A rollup may take 128 bytes for each extent | Thinned week, counts: 135 requests, 10 MB. Percentiles: 570, 17.5 MB | 47, 0.5 MB. 72, 2.9 MB | None: its sections had been written, and then not named |

**Error lines are copied in the build,** not when a file is closed. A file is indexed while it grows, so a later copy would take a second read of each error from the archive, and
the newest day would lack it. What matters is when a copy is *used*: only for a file that has not changed since it was compared with the index, and never for a returned line.
A page belongs to one extent, so a merge copies it unchanged or drops it with its file. Warnings are not copied: they are 11% of a payment service's rows.

**The semi-join's limit.** To see a week's tuples on one node, the 6 hours of warnings and errors were copied 28 times with new trace IDs, among short filler lines: 5.25 million tuples.
The slope of the 8 hours had predicted 1.5 s of CPU. But the source step had 780,000 tuples, over the limit of 250,000, so all tuples were shuffled in four passes. A node with over 3 million other tuples
now gets a filter of up to a million IDs. On 8 idle cores, three alternating runs after a restart, warm: by hour 272, 272 and 261 ms became 227, 216 and 224, and with timelines 311, 275 and 277 became 204, 248 and 210. The CPU time fell from 1.2-1.3 to 0.9-1.0 s.

With all changes, the index of 6 hours of seed 9 has 6.32% in place of 6.11%, and all results but `patterns` without a filter, which was not run again, are equal.

## What failed

- **A limit of 1% for error lines** dropped nearly all of them. Wide events compress only 4.1 times in pages of 96 KiB, and 4.7 times in 256 KiB at level 6, where the guess had been 10.
- **Sectors for every word with a digit** grew the word directory by 0.52% of the logs, and the index to 6.54%. Amounts and durations are in most sectors. Only IDs and addresses have them now,
  and the order of a distance's code follows the earlier distances of its key.
- **Distinct fingerprints with back references** in the keys. A tenth of the retries repeat a trace, so the references of 4 bits cost what they saved.
- **Counting a whole segment from its shapes' row counts** would read nothing, but the reports need to know which files have a match.

On a thinned week, some builds still turn retries into plain words, so the flagship reads 2 to 80 MB of logs, differently in each backfill. The guess is that a build of several streams uses the vocabulary of one.

## Not built

**The flagship by hour cannot reach 0.4 s with these keys.** 5.25 million fingerprints and times take 55 MB, or 0.44 s. The target's floor of 7 MB was that of other logs. Shapes and ranks add 9 MB.

**Rollups of templates.** The shapes decide 72% of the rows. The others have a rare word, a prefix or only words, and each block has some.

| Option | Why not |
| --- | --- |
| Exact templates for each slot | Messages with a name have a template of their own: by a rough estimate tens of millions in a week, and several hundred MB to read |
| Variants merged in each segment | The result is `truncated` as now, and may be used only where a scan has over 100,000 templates too, which needs a sketch of their number. It takes a template for each event in the build (an estimated 5 to 10% of its CPU time), and totals beside slots of a few minutes, or the window's ends alone take 3 s. With an estimated 0.15% the index passes 6.5% |
| The index's own templates, once a scan has found too many | No cost in the build, but 12% of the rows have only a prefix, and would form other rows than a scan gives |

The second is the one to build, if `patterns` without a filter matters more than the backfill's rate and size.

**Hashed columns** take 0.3 to 0.4% for each field, for which the limit has no room. **A shared word directory** would save little: an ID takes at most one read for each of about 190 segments, and a phrase of two words four.
**Tables that are read in place** would save the decoding of about 0.5 MB for each recent segment, and need fallible access to each shape throughout the planner.

## Warm, on 8 idle cores

Six hours of seed 9, without the result cache, in ms. The builds alternated, and the new one also has other changes of the same days.

| Query | Before | After |
| --- | --- | --- |
| Flagship for the last hour, median of 41 | 35.1, 35.1, 33.3 | 34.1, 33.4, 29.8 |
| Its CPU time | 65, 67, 64 | 69, 71, 64 |
| Regex on errors | 277, 289, 274 | 95, 65, 68 |
| Customer | 423, 397, 392 | 370, 316, 312 |
| `patterns level:error` | 372, 388, 356 | 372, 378, 353 |

The last took 40% of its earlier CPU time and no less time. The guess was the merging of variants, but over half of the time was in the fetch of the examples: to locate a line, it decoded
its segment's whole shape table, which the cache had evicted since the previous line. It now reads only the shapes' heads, as a lookup by ID does. The fetch then read 2.8 MB of index in place of 9.5, and the query took two thirds of the CPU time.
