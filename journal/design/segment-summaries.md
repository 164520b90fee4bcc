# What a query reads of a segment

**Problem.** On realistic logs (8 nodes, one hour, 6.9 GB) every filter took about 200 ms, also on nodes without its services. Each
segment's templates, shapes and choices were one compressed serde value. A node with wide events had 17 segments of 2.6 MB each, of which
2.3 MB were choices (client addresses, e-mail addresses, sessions, orders), one allocation per value. They overflowed the 24 MB cache, and
a cyclic scan gets no hits from an LRU cache. On the other nodes the bulk was template text (0.5-1.6 MB) and 4,000-11,000 shapes.

**Method.** `insitu local`, warm, builds without LTO, medians of 3 to 7 runs. The machine had a load of 50 to 200 on 32 cores, which roughly
doubles CPU times and makes wall times vary by 2x. Bytes are exact.

## Each change

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Summary, flat table, lazy texts and choices | Flagship: time; index read | 491 ms; 52 MB | 45 ms; 13 MB |
| | Flagship: CPU on a node with wide events | 197-315 ms | 9-20 ms |
| | `level:error`: CPU on that node; index read | 205 ms; 40 MB | 10 ms; 2.8 MB |
| | Absent word: CPU on that node; index read | 250-370 ms; 38 MB | 15 ms; 0.1 MB |
| The time zone check takes the parser's state from the index | Trace by ID: log read; CPU on a node with 27 files | 2.1 MB; 5-12 ms | 0.1 MB; 2 ms |
| The search for a trace's children parses only events with a pair | Flagship: log read, with the previous change | 5.3 MB | 1.9 MB |
| Equal shapes are decided once (the same build also gained text columns) | A step on `user_id`: CPU on a node with wide events | 70 ms | 48 ms |
| Costly tuples are kept, up to 524,288 | `{"FOR UPDATE"} and {level:error}`: log read | 5.5 GB | 1.8 GB |
| The live tail in memory | Flagship on 4 live nodes at 27 queries a second: log read, against 0.2.0 | 2.6 MB | 0.6 MB |
| Lookups by ID load 8 bytes per shape | Per segment with a hit, on a cache miss | about 50 KB read, 240 KB decompressed | 4.5 KB, 17 KB |
| Large tables evict only idle ones, and shapes share their lists of column templates | `{service:payment retrying} times 2` on 1.5 GB of generated wide events in 23 segments: CPU; index read | 151-156 ms; 3.5 MB | 58-72 ms; 1.5 MB |
| A backfill merges only segments that are adjacent in time | One of four daily gzip files: segments with that day; index read | 15 of 17; 4.4 MB | 3 of 16; 0.5 MB |

The summary, the constant directory and the split into sections added 0 to 5% to the index, and 8% on the nodes with wide events, whose
lists of choices no longer share one zstd frame. In the live test parsing fell to about 1% of the profile, but a query still cost each node
5.5-6.2 ms of CPU against 4.6-5.3 ms in the release build of 0.2.0. Thread switches are its largest item.

## Options

- **A larger cache** gave 32 ms, for 80 MB of memory per 0.9 GB of log. Rejected for the old tables; [incident.md](incident.md) has the later increase.
- **A Bloom filter of words per segment** only rules out whole segments. A payment node has the word, and would still test 4,900 templates.
  The directory of constants names the templates, so only their text pages are decompressed. It reuses the word directory's format.
- **Words with digits in that directory** would cost about 1 MB per 60 MB of wide events (estimated), for the choices' IDs. A list instead has
  a set of lengths and characters, and is searched as one buffer.
- **Uncompressed tables, used in place,** would add up to 1.6 MB to a segment of 9 MB. The columns are compressed, and templates and shapes are
  ranges of shared buffers, so a load allocates nothing per entry and the types that queries use stayed as they were.
- **Caching lists of choices** would evict the tables again. They are read per query.
- **Tightening the loop over a shape's templates** left it at 17-20% of a broad query, since every block table and every row repeats it. Grouping
  the shapes by what the selection can see of their templates took it out of the profile.
- **The tail as a segment in memory** would cost a build, which is several parses, for a single query. A row with level, service and IDs adds
  little to the one parse that the first query needs anyway, and a literal search of the raw bytes stands in for templates.
- **Adjacency only for the backfill's large merges** was my first fix, and changed nothing. Builds of wide events fill their memory after about
  8 MB of log, so the days were mixed in the second tier.

## What is left

The flagship's count round takes 5 ms of its 25 at best. The rest fetches 100 traces: two link rounds of 5 ms together, and 7,000 lines that
are located, read, parsed and encoded. Its profile is flat, with no function over 5%. Choices still count towards the 4 MiB that stop a merge,
so nodes with long lists have a segment per 35-55 MB of log, and each segment that may match costs about a millisecond.
[candidate-shapes.md](candidate-shapes.md) removes the visit of every shape, and has the later costs.
