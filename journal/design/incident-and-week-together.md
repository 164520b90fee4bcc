# The changes for the incident and the week, measured together

**Problem.** Each change was timed on a loaded machine, mostly once. This entry compares their sum (e4d58e8e) with the build before them (9a2db7d4) on 32 otherwise idle cores, both without
link-time optimization. Tests still used about 10 cores during the first short runs. No answer was wrong.

## The incident, with `--cpu-slowdown 2`

Times are of useful answers, in ms.

| Run | Before: p50, p90, p99 | Final answers in 30 s | After: p50, p90, p99 | Final answers in 30 s |
| --- | --- | --- | --- | --- |
| Short, first pair | 153, 227, 288 | 0 of 60 | 115, 206, **425** | 53 |
| Second | 127, 176, 338 | 0 | 123, 164, 206 | 57 |
| Third | 123, 168, 269 | 0 | 117, 184, **379** | 54 |
| 500 queries, seed 7, one pair | 279, 408, 732 | 0 of 500 | 126, 192, **none** | 301 |

- The short form hides most of the gain, since few queries wait in 30 s. It also hides the worst fault. Its slowest query is worse in two of three pairs.
- **The p99 got worse in the long run.** `payment-1` and `checkout-1` shed 6 queries that were due from 116 to 120 s, so those had no useful answer. The earlier build also had queries without one, but under 1%.
  The cause is not shown. A node sheds by its number of working queries (`measure_backlog`), and the guess is that the completions of waiting queries count there. They should not, since they give way to new ones.
- The join is nearly gone from the first revision (31 to 2 ms at p50), and the fetch fell from 153 to 44 ms. The count, at 63 ms, is now the largest round, and waits last for the host with the slow disk.
- 129 final answers were truncated. The most frequent cause was the unindexed node with gzip history, in queries of the first 66 s.

## Healthy, one pair

| Offered a second | Right answers a second, before | After | Bytes in all, before | After |
| --- | --- | --- | --- | --- |
| 40 | 39.9 | 39.9 | 0.99 GB | 1.42 GB |
| 80 | 60.1 | 63.6 | 1.89 GB | 2.98 GB |
| 200 | 65.7 | **51.4** | 2.12 GB | 3.37 GB |

A payment host's CPU time did not change at 2 queries a second (7.1 and 7.4 ms at the normal priority), and fell from 5.8 to 5.5 ms at 40. Tuples that come with the count cost about half as many bytes again.
The overload rules gained on a loaded machine, and lose here.

## The week, thinned 100 times, one pair

| Query | Before: ms, requests, MB | After |
| --- | --- | --- |
| Flagship | 277, 1,584, 127 | 197, **3,237**, 79 |
| Trace by ID | 49, 35, 1.4 | 16, 32, 0.5 |
| Rare ID | 81, 93, 11 | 33, 40, 1.7 |
| Phrase | 139, 426, 27 | 101, **811**, 19 |
| Counts | 131, 279, 16 | 92, 143, 11 |
| The agent's start | 420, 577, 41 | 340, 35, 6 |

Without readahead the flagship and the phrase make twice the requests, which the slow disk would turn into 1.08 s from 1.02, and 0.27 from 0.22. The index grew from 6.7% to 7.6%, and the backfill's peak memory from 208 to 239 MB.

## Next, by expected gain

1. Shed no new query for the sake of completions, and find why the slowest short queries and the rate under overload got worse.
2. One lease per pair of agents, the check of edits beside the rounds, and a cheaper fetch.
3. A faster indexer, which bounds the final answers and the backfill.
4. Tables that are read in place, rollups of templates, hashed columns and error lines. None is built.
