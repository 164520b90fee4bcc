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

## Calls that the tree does not show

The 37 missed matches were a wrong `complete` answer. Each row is a rule for "may be the parent", tried on the exported timelines for all pairs of different services. Each cell has the real matches found, and the other matches.

| Rule | train-ticket, of 1,536 | Online Boutique, of 1,200 |
| --- | --- | --- |
| The tree's parent | 1,499; 19 | 1,200; 0 |
| Any ancestor in the tree | 1,499; 1,028 | 1,200; 32 |
| It contains the callee in time | 1,504; 1,048 | 1,200; 32 |
| The same within 500 ms of skew | 1,534; 12,008 | 1,200; 2,144 |
| It starts first | 1,535; 6,577 | 1,200; 2,665 |
| It does not lie strictly within the callee | 1,536; 10,538 | 1,200; 3,839 |
| Any span that logged IDs do not rule out (chosen) | 1,536; 12,384 | 1,200; 4,868 |

**Wrong guess.** The known issue blamed calls that overlap, and "any ancestor" was the planned fix. It finds none of the 37: 32 of them lie outside their caller's logged events.
The sixth rule finds all, but fails for a producer that logs `enqueued` while its consumer already runs, and saves only 15 to 21%. The chosen one is the rule that negations already had, so a pattern and its negation now agree.

It makes `>` nearly useless on logs without parent IDs, where the tree is right 98% of the time. So the tree's answer stays available as `~>`. An operator needed no request field, flag or API parameter.
`graph` remains the sum of the trees, since every pair of services would be an edge. `inferred_count` marks its guesses, and a notice counts the spans without a logged parent.
Two tests of `span_duration` rested on inferred nesting too: a short inferred parent ruled out an unknown duration, and an inferred child could move a span's start. Both are now `possible`.

## Tests

The oracle has no stitcher. It derives a lower and an upper bound from the logged IDs alone, and the answer must lie between them. Both bounds have each call that the IDs leave open. The end-to-end test
closes that gap: it compares matches, durations and edges with the exported timelines.
