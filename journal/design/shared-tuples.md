# Shared tuples, and tuples with the count

**Problem.** A payment host took part in three serial rounds of a flagship, and copied its 68,000 tuples for each query. Queries that waited for a sick node kept those copies until the
memory for them was gone, and each new query then selected its tuples three times.

**Method.** That of [final-answers.md](final-answers.md), with its limits: single runs on a loaded machine. Samples are of the payment agent during 30 different flagships, at 1,499 a second.

| Step | Samples for selecting and encoding tuples | Between count and fetch, p50 / p90 | Network until the useful answer |
| --- | --- | --- | --- |
| Before | 159 | 17 / 42 ms, and 35 / 80 in another run | 2.4 MB |
| Tuples with the count | 136 | 4 / 13 ms | 3.3 MB |
| Also shared batches, in a release build | 59 | 7 / 36 ms, on overloaded CPUs | 3.5 MB |

The last row includes the gain of LTO. The tuple cache has the matches of a step in a segment, so it serves any window and pattern with that step; the workload has four such payment steps.
A new step pays its selection once, and `INSITU_NO_RESULT_CACHE` disables the sharing.

## Who may send many tuples

If every node may, a broad step sends N times the limit to the relays, which drop it.

| Option | Outcome |
| --- | --- |
| A higher limit for all | Not built. 64,000 tuples from 1,000 nodes are 700 MB |
| A higher limit for steps that name a service | Not built. A fleet may run one service, and its relays would forward 66 MB |
| The inventory's labels | Not built. Inventories need not name services |
| The nodes that had many tuples in the coordinator's last small join (chosen) | They share 250,000 tuples, or 2.75 MB, whatever the query. A wrong guess costs only the semi-join's round |

A coordinator's first query, and any with more tuples, still takes the semi-join. The cost is 1 MB more on the network per flagship. A node keeps no tuples that it has sent this way.

An inline node also listed its IDs without the key, however many, in a call that cannot wait for link memory. `queries_wait_for_each_others_link_memory` failed in 4 of 6 runs on a loaded machine,
and in none of 6 once that was limited to 2,048 tuples.

## Shared batches

The cache keeps batches of up to 8,192 tuples, each with its step counts, its kinds of IDs and its last encoding. A query copies only those that an end of its window cuts.
The copy check is not stored: it already returns at once on a node with one class of logs.

## The state write

Each first reply waits for the record of its query, which ran at nice 10: 8 to 14 ms in the run queue per query on a saturated host, and 25 on a shared core. It now has the normal priority, and replies still wait for it.

## What is left on a payment host

A healthy host in a release build used 5.4 to 6.0 ms in its workers and 2.6 to 2.8 in its network thread, against 7.3 and 2.6 before without LTO. The target is 6 ms for both.
Beside busy loops, in a quieter run, it used 6.8 and 3.0 ms with `--cpu-slowdown 2`.

| Part | Share of the agent's samples |
| --- | --- |
| Fetch: testing each line's steps 7%, parsing 7%, reading 7%, building and encoding lines 7%, the index 4%, other | 41% |
| Compressing the lines | 8% |
| Sockets, TLS and the rest of the network thread | 20% |
| Count and encoding | 6% |
| Parsing the live tail, and its checksums | 10% |

The count is near its floor. The fetch has no part over a fifth. A search of the raw line before its steps are tested, and one parser for all blocks of a file, would each save about 0.3 ms (computed).
