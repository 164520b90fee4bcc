# What a flagship costs one node

**Problem.** On a saturated host the agent gets a tenth of a core. A payment node with a realistic hour needed 45 ms of CPU per flagship here and about 100 on the test
fleet, so two queries a second made its queue collapse ([incident.md](incident.md)).

**Method.** Nodes 0, 5, 7 and 61 of `insitu generate --nodes 100 --variant realistic,proxy`, one hour each (1.7 to 1.9 GB). The other payment and checkout replicas had only
their warnings and errors, and one of them was the coordinator. One scan thread, warm, builds without LTO, the 12 step combinations of `insitu-bench load` with varied windows, 100
timelines. Figures are an agent's mean CPU time per query over all rounds. The machine was shared, at a load of 25 to 70 on 32 cores, and equal runs differ by up to 30%.

## Result

Three alternating runs on reserved cores, without a live writer. "After" includes that day's changes to the templates and the rounds.

| Node | Before, ms | After, ms | Memory before and after, MB |
| --- | --- | --- | --- |
| Payment: 55,000 tuples, 500 lines | 44.9, 46.3, 43.6 | 8.7, 9.4, 10.2 | 96, 41 |
| Checkout, with linked IDs | 31.6, 34.8, 31.0 | 7.4, 7.5, 8.3 | 71, 42 |
| Proxy | 4.2, 4.7, 4.0 | 3.3, 3.4, 3.9 | 29, 32 |
| No matches, a few lines | 3.0, 3.3, 2.7 | 2.6, 2.7, 3.0 | 28, 31 |

An agent without any log takes 1.8 to 2.1 ms of that, so the last row misses its target of 1.5 ms before it reads anything. A live writer adds about 0.7 ms for the tail, and the
indexer then takes another 6 to 17 ms per half second. Beside four busy loops on each of the two nodes' cores, with live writers and two queries a second, the whole answer took
110 ms at the median and 235 at most. Beside eight it took 190 and 422.

## Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Candidate shapes; steps without any are skipped; probes run once; warnings with one first word share a stored list | Payment; checkout, ms | 69; 52 | 14.3; 9.7 |
| Tuples from stored keys without postings, in a reserved buffer | Payment; checkout, ms, two runs | 15.8, 14.4; 10.2, 11.0 | 12.9, 13.7; 8.8, 9.8 |
| The tail stays in memory up to 32 MiB instead of 4, in pieces that keep the hits of their searches | A one-step pattern on a tail of 14 MiB, median ms, two runs | 99, 79 | 12, 11 |
| Bloom filters of trace directories | Payment's index reads with a fetch of 100 traces, less those of the count | 191 | 141 |
| 5 s of allocator decay ([allocator.md](allocator.md)) | Page faults per query | 408 | 63 |
| Shared lists of choices, and fewer planned segments under load | Peak MB with 32 substring searches | 937 | 161 |
| Two large aggregates at a time | Peak MB with 32 times `--by referrer --top 10`; `patterns` | 2,033; 806 | 236; 351 |

The first row's parts were not timed apart. In the profile before it, evaluating templates and shapes had over half of the time, and merging the stored lists about 6%.
Directory lookups had 12% of a live node without matches before the filters. The filters' gain in CPU time is below the noise, and so is that of reusing the zstd context.

## Candidates

A segment of wide events had 3,000 shapes with 60,000 references to templates, and a step matches 20 to 130 of them. Each query described every template of every shape, for the
predicates of both steps. Now the table has a bit set of shapes for each level and for each group of templates of one field, and a list for each rare template. The directory of
constants names the templates of a word, and a group's variables say whether the word can be elsewhere. On this data the candidates were exactly the matching shapes.

- **Intersecting shapes word by word** is not enough. `checkout` is in every shape's service, and `failed` is a variable in some blocks, so `"checkout failed"` would keep half of
  all shapes. The words must meet in one template, unless the phrase can span values, which JSON rules out.
- **The sets are built when the table is loaded.** Storing them would save a part of the 1 ms that a load takes, and cost a read.

## Reuse across queries

All figures above are without it. On the test fleet each millisecond of CPU on a saturated host cost 6.5 ms, and idle pages left the page cache within a minute, so two caches
followed. The 12 combinations have 7 distinct steps, and a segment's key has only the steps that its summary leaves. Three alternating runs each, with `INSITU_NO_RESULT_CACHE` and without:

| Cache | Payment, ms | Checkout, ms | The payment log of only warnings and errors, ms |
| --- | --- | --- | --- |
| None | 7.6, 7.9, 8.2 | 6.3, 6.6, 6.6 | 18, 19, 17 |
| A step's tuples per segment | 7.4, 6.3, 6.0 | 6.5, 5.5, 5.2 | 6.0, 5.9, 5.3 |
| None, at a higher load | 9.7, 9.3, 9.1 | 8.0, 6.9, 7.3 | 22, 22, 20 |
| The tuples, and the decoded IDs of blocks after three lookups | 5.9, 7.0, 5.6 | 4.5, 4.9, 4.3 | 5.7, 6.0, 5.6 |

With both, a count read no index instead of 2 MB, and a fetch 1.0 MB instead of 3.0, over all nodes. They took up to 11 MB. These runs had no live writer: its segments are
replaced every few seconds to minutes, and each replacement starts without entries. With live writers and four busy loops, the whole answer took 83 ms at the median and 189 at most.

The tuples are recorded while a query runs, for its own windows. Filling a whole segment for a narrow window would make a costly step's first run many times slower.
One selection records at most 131,072 tuples, and a lookup of over 250,000 rows decodes no block, since either would only evict what is useful.

## Wrong guesses

- I first left reuse out, since planning and decoding tuples were only a quarter of the profile. That is its gain here, but the saved reads count for more on real machines.
- I expected the table's decoding, zstd and 10 to 20 MB of log reads to lead. Those were the costs of the earlier, smaller cache and of older templates. Warm, the count read no log.
- I expected frequent errors to be a cliff, since they leave the stored lists. With 20 and 100 times the failures, no step read the log. A log of nothing but
  warnings and errors does: `"gateway timeout"` read all its 29 MB, because some of its messages lose those words to variables.
- The tail looked harmless on an idle host. At low priority beside four busy loops the indexer gets 2.6% of a core, about what it needs, and past 4 MiB every round parsed the whole tail.

## Not built

| Design | Why not |
| --- | --- |
| Keeping the lines of recent traces | An edit in place must take effect with the next query, so lines are always read from the log |
| One segment per hour instead of 7 to 13 | Lists of choices stop the merges. Lifting that limit would save about a tenth, but a search in those lists would hold 28 MB per segment and plan on one thread |
| Tables read in place | A table now takes about 0.5 MB and 1 ms to load, and the cache holds four hours in 32 MiB |

## What is left

Without the caches, the profile is flat. On a payment node the fetch has 35%, planning 18%, tuples 15%, and the network and the threads the rest. On the amplified logs a shop node takes 16 ms, of which the
count has 2 and its 3,500 returned lines 10. The nodes with wide events take 6 ms, and the others 2 to 3.

A first query with a cold cache makes 48 reads of 1.7 MB for the count of an hour in 7 segments, and a later one 36. The fetch adds 140 reads of the index and 500 of the newest log.

32 concurrent queries with very many groups still exceed 256 MB: 311 MB for `--by client_ip,plan`, and 351 for `patterns`. Probably each keeps its reply of several megabytes between its slices.
