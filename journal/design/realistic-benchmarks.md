# Benchmarks on realistic logs

## The problem

Release 0.2.0's figures held only on the generator's tidy logs. On replayed real logs the flagship took 268 ms instead of 14. Those logs
need sample files and have no model of their answers, so a fleet could not be measured on them.

## Realistic text on the same flows

The `realistic` variant keeps the flows, levels and message prefixes, and adds text that the model never selects by. So the model needed no
change for it. A second generator with its own model was the alternative; I did not build it, since each query class would have had two models.
The cost is a rule for the vocabulary: it must not have a phrase such as `retrying`.

The proxy did need the model: a proxy's line is in a trace only if some visible line has both IDs, which depends on the coverage.

0.2.0 on 25 minutes of 4 nodes (2.8 GB, with `proxy`), on 8 cores of a busy machine, medians of 3. The replayed logs have 6.9 GB on 8 nodes, and their figures are from an earlier run.

| Measure | Generated | Replayed |
| --- | --- | --- |
| Index of a node with wide events; its segments | 6.3-7.2%; 18-19 | 6.6%; 20 |
| `level:error`; index read | 270 ms; 33 MB | 221 ms; 38 MB |
| The flagship | 543 ms | 268 ms |
| An absent word | 308 ms | 302 ms |
| `deadlock`; share of the logs read | 391 ms; 51% | 376 ms; 18% |
| A bare IP address; share read | 544 ms; 100% | 552 ms; 78% |
| A span ID; share read | 452 ms; 68% | 520 ms; 75% |
| Top addresses of the access log | 1,334 ms, truncated | 1,933 ms, truncated |

The generated flagship is harder, since payment itself writes wide events here: it read 668 MB of logs. The cliffs of zstd files and of a backfill of several
days were not tried. A full-size hour takes 4 to 6 s of CPU to write.

## Checking revisions

The model used to know only whole nodes, and bounded a partial node's answer by all of its events and none. That would have accepted nearly any early revision.
Now each node has three bounds in time: the events that may take part, those that must be counted, and those that timelines must have. A node with a frontier
is checked exactly. Only a gap in one file, or a loss in the count or the join, still leaves the count between two bounds.

## The peers' records

The peers load records from insitu's own parser. So equal answers check the index, the filters and the join, but not parsing, which the reference evaluator checks.
A wrong guess: VictoriaLogs's `field_names` does not give exact counts (236,224 for a field of 78,573 events), so only the names are compared.
