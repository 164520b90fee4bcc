# A limit shortens the window of a join

A join on owners is split by hash, so its finished partitions are the answer for no range. At a timeout or a budget, four places therefore removed every node with tuples (bug 1682).

## Options

| Option | Verdict |
| --- | --- |
| Only the newest range first, as revisions do | It has about 60,000 tuples, a few seconds of a busy fleet's logs. That is no useful answer after 60 s |
| Disjoint ranges, added up | A trace's match time depends on its later events, and each range reads the margin again. Counts would not add up |
| Abort at half of the time, and join what seems to fit | A longer timeout can then cover less |
| Ends of the window that grow by a constant factor | Chosen. Each is an ordinary join with a later `since`, so it equals a rerun |

With a factor of 6, an hour has ranges of 10 minutes and 100 s, and all ranges together add a fifth to the work. With 8, the second would be under a minute. Most queries pay for the first
range only: its duration, divided by its share of the source step's tuples, predicts the whole join, and ranges are skipped while a longer one fits a third of the remaining time.
That prediction includes the fixed cost, so it errs towards more ranges. It leaves out the [outlines](span-query-speed.md). The share is counted and not taken from the length, since a burst that has ended leaves the newest range empty.

The four removals stay. An attempt runs on a copy of the pass's state, and a node that has left it for a deadline or a budget is the sign of a limit. That covers any further place too.

## Wrong guesses

- The gap before the range first had the reason `deadline`. The oracle rejected it: before a `deadline` frontier a node has read nothing, while a later `since` leaves the lookback and the margin
  read. It is a `budget` gap, and the summary's reason names the timeout.
- The ranges of a sampled `graph` were first chosen by its source step's count. That counts events, not traces, so a busy fleet had no range at all, and six queries at once on 12 local agents
  left it without a result. The first range now always runs, and its matches decide the others.
- The client prefers an earlier revision only to a final one with `deadline` gaps. So a pass behind a revision that covers more still gives up its nodes.

## Left

- `--reverse` also keeps the end of the window. Its start needs an `until` in the selections, the fetch and the coverage.
- A sampled `graph` has, after its first, only ranges of up to 4,000 traces, since a longer exact one costs more than the whole sample.
- A pattern that is not broad tries shorter ranges only after its limit. After a timeout that is one of under 1% of the window.
- The calls of an abandoned attempt run on until the query ends, beside its fetch.
- Broad queries share the processors, and take turns only for link memory. A span query keeps that memory while it reads outlines.
- None of this was measured on a large fleet.
