# Calls: span operators, durations and the graph

**Problem.** `>`, `span_duration`, `--value duration` and `graph` depend on a trace's span tree. The tree depends on events that match no step, on measured
clocks, and on nesting by time. A count that disagreed with the timelines beside it would be worthless.

| Option | Outcome |
| --- | --- |
| Span and parent IDs in the tuples, tested by the join | Rejected. `>>` needs the spans between, inferred nesting needs all siblings, and a callee that shares its caller's span ID (B3) can lie between any two |
| Fetch the candidates' lines and filter in the client | Rejected. No exact count without moving all their text |
| The join lists candidates, and owners run the timeline's stitcher on events without text (chosen) | One tree for timelines, patterns, durations, the graph and the first error. The stitcher now works on `OutlineEvent`, a plain struct with hashes for its strings |

These outlines of traces are unrelated to the [index's outlines](outlines.md). Pages follow match time and not the hash, so that each reads other blocks.
With hash partitions, every owner would have made every node read the same blocks.

## Figures

24 agents with 70 services on 16 cores, 12 minutes and 2.2 GB with the tutorial's incidents, 66 events per trace, a build without LTO, warm. Medians, in ms.

| Query | Matches | First revision | Exact count | CPU | One minute without incident: matches, time |
| --- | --- | --- | --- | --- | --- |
| Flagship | 9,254 | | 12.5 to 14.0 | 85 | 75, 11.3 |
| `then … after 1s` | 14,427 | | 12.4 | 93 | 165, 12.4 |
| `>` | 15,503 | 22 | 273 | 3,983 | 244, 19.7 |
| `>>` | 14,465 | 24 | 302 | 4,363 | 167, 19.3 |
| `span_duration` | 8,513 of 15,500 | 26 | 332 | 4,880 | 96, 19.8 |
| Flagship with `--value duration` | 9,254 | 15 | 207 | 2,907 | 75, 8.4 |
| Flagship with `--sort duration` | 9,254 | 26 | 221 | 3,010 | 75, 14.0 |
| `graph` of all traces, from a sample of 9,973 | | | 250 | 3,473 | |

The target was twice the flagship's time with selective steps. The exact count meets it up to about 250 candidates. Each further one costs 0.26 ms of CPU, or 4 µs per event.
So a query with over 3,000 source tuples starts with a revision for its newest 250.

**Wrong guess.** I expected a hot spot. The profile is flat: no symbol has over 6%, and reading, framing and parsing a million lines is the cost. Only span IDs
and stated durations in the index would remove it.

**Linked IDs are slower.** With a proxy that logs only request IDs, 139,000 traces took 10 s for `--value duration`, since each round of pages has its link rounds. Their graph took 1.5 s,
of which 1.2 s linked all IDs before the sample.

## Against tracers

| Data | Result |
| --- | --- |
| HotROD with Jaeger 1.31, 40 requests. Its logs have no parent IDs | 479 of the 480 calls between services that log are edges. One `route` call, in the millisecond in which `driver` ended, is nested in `driver`. Durations of traces and of `driver` are within 1.1 ms. `span_duration>200ms` counts 25, as Jaeger does |
| train-ticket's `spans.csv`, 258 traces without parent IDs | 2,285 of 2,307 inferred calls name the tracer's nearest caller that logs. Over 46 pairs of services, `>` finds 1,499 of 1,536 true matches and one false one, all `possible`. No certain absence denies a true call. 820 of 2,660 spans have no known duration, and the others have a median 87% of the tracer's |

The 37 missed matches are the price of one tree. Counting every nesting that the clocks allow would make nearly every pair of services a possible match.

## Tests

The oracle has no stitcher. It derives a lower and an upper bound from the logged IDs alone, and the answer must lie between them. The end-to-end test
closes that gap: it compares matches, durations and edges with the exported timelines.
