# Template rollups

## Problem

`patterns` over a week read 69% of the logs and took over 300 s, and `patterns level:error` 7 s. The target is 2 s on a disk with 125 MB/s, within an index of 6.5%, of which 6.31% were taken.

**Why there are so many templates.** Masking sees one event, so it cannot know that `kalomi` is a name. A statement with a name has one *raw* template for each name, until the coordinator merges the variants.
Six hours of one stream had 70,966 raw templates, 53,239 of them with one event, and 6,023 after the merge. So an hour of a node passes 100,000. But a week also has that many real ones: each of about 20 services has 4,000
statements, and gains 300 an hour. No masking rule makes that week `complete`. The merge rule also depends on the whole result, so no summary of a part can be exact.

## Decision

Each segment has tables of its templates by file, slot, service and level. A table is exact if that is affordable, and otherwise lossy. Sampled hashes of the raw templates prove that a scan would be `truncated` too,
and only then is a lossy table used. So no `complete` result changes.

| Choice | Reason |
| --- | --- |
| Slots of 2^8 to 2^12 s, by the file's rate | The sparkline's buckets are powers of two. Fixed slots of 256 s would have about one entry for every two events of a quiet stream, and long ones make the window's ends expensive |
| Three tables by level | `level:error` reads 3 MB for 10 hours, and stays exact when routine messages are not |
| The times and offsets of all but a template's first and newest entry are apart | They are 61% of the size, and only a segment that the window cuts needs them |
| One slice | The ends of each slice would be read from the logs |
| 64 shards, each with its own eviction | The one lock of a scan would take an estimated 3 to 4 s for a week's 3 million templates |

## Steps

Ten full-size hours of seed 9 (19.0 GB, 8 hours of a past day), `patterns '*'` over 9.4 of them. The machine was loaded, so CPU times and bytes are given.

| Version | Tables, as a share of the logs | CPU time | Index read |
| --- | --- | --- | --- |
| Without rollups, extrapolated from a scan of 2.4 hours | | 130 s | |
| Exact wherever the size allows, with varints | 0.253%, and the index 6.59% | 6.2 s, and 304 MB on 32 threads | 52 MB |
| Lossy past 8,192 templates with one event; bit-packed times in the log's resolution; 50,000 templates in a lossy result | 0.171%, and the index 6.49% | 2.5 s, and 207-219 MB on 8 | 36 MB |

The last row's three changes were not timed apart. The first removed the merging of 450,000 raw templates from the query, and the packing took the details from 0.143% to 0.105%, together with it.

Cold on 8 cores, the last row took 1.2, 1.5 and 1.9 s and read 95 MB. `level:error` took 0.23 s and 4.7 MB. One hour took 3.4 s of CPU, of which most reads the quiet streams and the ends.

**A week, extrapolated.** About 220 segments of one stream take 0.35 MB each without details, 36 mixed ones 1.6 MB, and the window's ends 80 MB: 210 MB, or 1.7 s. Their 2.9 million templates take about 8 s of CPU.
Errors would be lossy in such a window, which only the tests have run.

**Accuracy.** Against a scan of 2.4 hours, which is `truncated` too, 81 of the top 100 counts were equal. The 11 that differed by over 0.5% were all higher, since the scan evicts variants before they merge. One of them, `ignored a failure of <*>`,
is higher because rare endings merge sooner in a part. The rollups left out 201,385 of 11 million events, and the scan 242,954.

**Costs.** Templates are about 9% of a backfill's profile: masking 5%, and the tables the rest. `split_context` was 1.8% until it first looked for a bracket.
Side by side on two recent hours of seed 5, two backfills took 67.8 and 73.4 s of CPU in place of 61.8 and 57.4, on a saturated machine. That is 10% and 28% more, and the second is not explained. The index had 6.52% and 6.46% in place of 6.33% and 6.35%.
`--new-since` in a past day listed 33 templates where a scan listed 135, since the bound on a count's error is the sum over all streams' segments.

## What failed

- **An allowance in proportion to a build's size.** The last megabyte of a slice lost its table, and the merge then lost that of the whole hourly file: 406 MB of 7.5 GB were read. The allowance now follows the file's rate.
- **Buckets four times as long in every lossy result** left 5 bars for 2.4 hours, to save the reading of quiet streams. Only buckets of under 512 s grow now.

## Not built

| Option | Why not |
| --- | --- |
| The index's own templates | Its shape tables, texts and postings are an estimated 500 MB a week, and 12% of the rows have only a prefix |
| Only the most frequent templates of each segment | By the generator's distribution, 2,400 an hour would leave out a third of the statements |
| Two passes, the first with only hashes and counts | It gives a tighter error, for twice the decoding. The errors from the builds are as large |
| No first times in lossy details | A window that starts at a slot would show frequent templates as first seen minutes late |
