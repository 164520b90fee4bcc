# What a saved result keeps

## Problem

`--from` parsed each line without its file and its source's settings, and guessed the clocks from the offsets of the display. An independent test of traces, run by a model, found
matches that were `certain` in the wrong order, traces that fell apart, and `complete` for cut files (1617-1621, 1631), and one of the web UI found 1665, 1668 and 1670.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Bounds of a time, request IDs, other readings | The agent sends them with each line, and NDJSON has them as `parse`. Its presence tells a new file from an old one | Only where they differ from an automatic parse: the client would parse every line that it writes |
| Doubts of a later query | The saved store asks its undecided events the same questions as a node's logs | Carrying only the saved gaps: they are those of another query |
| Clocks | The client collects the offsets of the nodes with events, and writes them in the summary | In each trace: a ping's jitter would make equal results differ. From the coordinator: 2,000 offsets in each revision |
| Clocks of a search | Only the offsets that the bound does not cover (2364) | All of them, for the same reason |
| Results of several coordinators | Their offsets refer to different clocks, so only a bound of their spread remains | Converting them through a common node, which two results need not have |
| Time outside the saved windows | A gap, which the leaf adds for the request's window | In the store: it sees windows with their lookback and margin, so every pattern would be `partial` |

Other readings of a time or of an event's boundary are not saved. A first version saved them, and lines then differed between the index and a scan, since only a scan finds all such marks.
The saving query has a gap for each of them, which carries over.

A `Resolution` is saved in its serde form, with its bits, so those are now a stored format.

## What the generated test found

It runs random queries on a cluster, on a whole export, and on each query's own result.

- An ID of a `--link` field without any parent counted as a trace named `unknown-…`, in 0.4.0 too: 360 matches for 188. The store's exact list of ranks let the coordinator skip the round that removes them.
- A pair in the message hid a node's label that `--fields` had saved.
- A first check of the number of records expected none beside rows, but `traces --by` has both.
- In a `partial` result, more matches can be `certain` than on the cluster. That was first taken for a bug. An `ambiguous` gap casts doubt on a log, which on the cluster has all its rotations, and in the file only one.

- A source's service counted as the record's own, so one match of `times 3` was `certain` for `possible` (2223).

## Cost

About 37 bytes for each event in NDJSON, and a paired request ID once more, also on the wire.
