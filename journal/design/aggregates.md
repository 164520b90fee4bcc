# Aggregates

An aggregate is merged across threads, nodes and relays in whatever order they finish. It must be bounded, and the same
query should give the same rows.

## Design

- **Sums** are 128-bit fixed-point integers, because float addition depends on the order.
- **Percentiles** use logarithmic bins with a 1% relative error, as in DDSketch, which merge exactly. The first version printed
  a median of 2.97 ms for integer latencies. A bin below about 50 holds only one integer, so that integer is now returned when
  no value had a fraction.
- **The cap.** Keeping the groups with the smallest hashes would be deterministic and exact for the groups kept, but would
  lose the heaviest ones, which are what `--top` asks for. It was not built. The smaller half is evicted instead, and the
  largest evicted counts add up to a stated bound. Only a capped result depends on the merge order, and it is flagged.

## Many groups

`stats --by user --top 3` over 52 million events on 8 full-size nodes, two of which have the field, overflows the cap many
times. The 32-core machine had a load average of 150 to 180 from other work. CPU time is the sum over the agents.

| Version | Wall s | CPU s | Runs that named a healthy node stalled |
| --- | --- | --- | --- |
| Evict by sorting all cells; one aggregate of up to 8 MiB per thread | 2.7, 3.0, 9.1 | 11.5, 11.4, 43.4 | 1 of 3 |
| Evict by selection; count equal matches of a batch together | 26.4, 4.5, 4.7 | 108, 17.8, 17.6 | 3 of 3 |
| Evict by selection; a thread's aggregate joins a shared one at 512 KiB; select the top groups before decoding them | 1.3, 1.4, 1.3 | 4.5, 4.9, 5.1 | 0 of 3 |

The last row also has a change to storage that decodes fewer columns and counts per shape, so the gains were not
measured separately. Peak memory of the busiest agent fell from 318 MB in the second version to 146 MB.

The sort looked like the cost, and replacing it did not help. The likely cause of the stalls was the last merge of all threads'
aggregates, which reports no progress. In the slowest runs the whole profile was scaled up, parsing included, so the query
ran more than once; why was not established.

Counting equal matches of a batch by the addresses of their values cut `fields` from 32 to 4 CPU seconds. It was dropped
when storage began to count per shape, which takes 0.1 s.

## Groups with a number

`stats --by route --value duration_ms` over 49 million events took 36 ns of CPU per event. Each row was added to a hash table
by shape, bucket and number, after its time was decoded and all its numbers were laid out by row. 8 nodes on 8 cores, on a machine at a
load of 70 to 130:

| Version | Time, ms | CPU, ms | With `--by tenant`, two columns |
| --- | --- | --- | --- |
| A hash table by shape | 233 | 1,755 | 686, 3,622 |
| Shapes with equal values share an array of counters; no times inside one bucket; longer tasks | 141 | 897 | 357, 1,721 |
| No branch on whether a row has a number | 125 | 794 | |
| Shapes without a number come from the postings (on other logs of the same size) | 68 | 478 | 277, 1,237 |
