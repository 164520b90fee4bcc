# Segments for a week on a slow disk

## Problem

A query over a week paid for every stream's tables, and an aggregate for every segment's postings and columns. A study of 72 hours
had only emulated the remedies. The logs of `insitu-bench week` then showed three causes that it had missed:

- Lists of choices, such as session IDs, counted toward the 4 MiB limit of a merged dictionary. Segments ended at about 200 MB of log, so a week would have 1,200 and not 170.
- Order and customer IDs were the first words that a full word directory left out. One order ID read 592 MB of 11.3 GB.
- A word set did not relate length to characters, so the end of a timestamp, `002146Z`, stood for every number of 7 digits.

## Method

`insitu-bench week --hours 6`: 11.3 GB in 22 streams, seed 1, with a restarted agent and a cold page cache. Four of the hours are in a past day.
The machine had a load of 100 to 330 on 32 cores, so times are useless, and the tables have the agent's read calls and its bytes from the disk.
Each cell is one run. The first column is from the benchmark, the others from a script with the same queries and another order ID. About 80 calls and
1.7 MB of each cell are those of the snapshot. The changes were measured cumulatively, not each by itself.

| Read calls; MB | Before | 1. Splits, rollups, no readahead | 2. Longer segments, stored warnings | 3. Cut slots, short IDs, stripes |
| --- | --- | --- | --- | --- |
| Flagship | 2,059; 51 | 4,240; 34 | 2,568; 25 | 2,423; 23 |
| Flagship by hour | 569; 23 | 2,527; 17 | 915; 11 | 808; 9.8 |
| Order ID | 6,326; 218 | 6,216; 212 | 6,217; 210 | 174; 3.0 |
| Phrase | 314; 13 | 368; 8.4 | 234; 7.6 | 228; 7.3 |
| Counts by service, level and hour | 482; 33 | 842; 16 | 1,505; 19 | 197; 2.7 |
| Percentiles of one service by hour | 1,882; 26 | 345; 4.7 | 356; 8.2 | 348; 7.7 |
| `user_id:1000949` | | 10,439; 58 | | 4,249; 30 |
| Segments; their share of the logs | | 48; 5.25% | 24; 5.25% | 24; 5.67% |

| Log bytes read, as a share of all | After 1 | With short IDs | With the lengths of numbers |
| --- | --- | --- | --- |
| `u-1999999`, absent | 21% | 0.01% | 0.01% |
| `u-1023982`, 27 lines | 21% | 0.19% | 0.19% |
| `1999999`, absent | | 62% | 4.2% |
| `1000949`, 2,030 lines | 75% | 66% | 13% |
| An absent UUID | | 4.5% | |

## Decisions

**Only past days are split by stream.** Splitting the newest hour would multiply the directories that each fetch of the main job reads. Splitting
hour by hour would need up to 7 unmerged segments for each tier and stream, and each merge would read the day's shared trace directory. So a day is split once, when it has ended.
A split is an ordinary merge of some extents, once per output, and therefore reads its inputs' directories once per stream.

**The minimum is 64 MiB a day.** With 8 MiB, a week thinned to 3.2 GB (seed 2) read 17 MB for the flagship by hour in place of 29 MB, but its backfill took
183 s in place of 46 s, at 25 in place of 37 MB/s per core, and its index had 7.8% in place of 6.6%. Short IDs are a part of that growth, and the two runs had different loads. The week was not measured again with 64 MiB.

**A rollup is computed from the rows in every build and merge.** Merging rollups would save about 15 ns per number, and need a second implementation.
A cell has a quarter of an hour, since every time zone's offset is a multiple of that. The cells are in the segment's header, about 1 KB, so counts read nothing for whole slots.
Whatever a cell cannot answer becomes a time window for the ordinary plan: a window's end, a list as a value, late lines. That one fallback keeps the rollup free of the rules for arrays and spellings.

**Only numeric columns are striped.** With the shapes in stripes too, an aggregate would save its last read per block, but each block of a fetch would take two.

## What failed

- Splitting alone made the flagship's reads four times as many. A payment service's retries are rare on its node and frequent in its own segments, so they lost their stored lists. A small stream may now store up to 40% of its rows as warnings and errors.
- Rollups alone made the reads of counts more, since each stream's segment has both ends of the window, and each end took a shape table and all postings. Cells by block, with each shape's service and level, take three reads for an end.
- Long words with digits in the one directory of constants spread its pages, and a phrase of two words read 8 KB between them. They have their own directory.

## Not built

- **Rollups of templates.** `patterns` over these 6 hours reads 7.9 GB of logs, takes 81 s of CPU, and has over 100,000 templates. An exact rollup would therefore have millions of entries for a week,
  and one with merged variants groups them differently from a scan. It needs a rule for variants that does not depend on the set of events.
- **Shape tables that are read in place.** Decoding one takes 0.5 to 4.4 ms. After splits and rollups, their compressed size of up to 1.4 MB matters more on a slow disk.
- **Hashed columns.** The word directory names blocks of 1 MB, so a customer with lines in 1,500 blocks costs 13% of the logs. Naming rows takes about 16 bits for each row and field, for which the 6.5% has no room.
- **A shared word directory.** An ID costs two reads per segment, so about 350 for a week (computed).
- **Rollups by message.** A filter on the message reads postings and columns.
