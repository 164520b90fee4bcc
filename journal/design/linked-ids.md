# Linked IDs

`docs/guide/linked-ids.md` has the rule. This note has the plan, and what it costs.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Who rewrites a tuple without the key? | Its own node, which gets the links of its IDs. The semi-join, the batches and the join then see only traces | An owner that joins tuples with pairs. It saves the return trip, but the tuples lose their runs, which carry file order |
| What if a required step is rare? | Its traces go to the nodes, which return their children. Without this, `duration` would link all IDs of three hours | A filter on the nodes with pairs, which cannot follow a chain |
| When does a timeline learn its IDs? | In a round before the fetch, so that one fetch has all lines and one byte budget | A second fetch for the IDs that the first has shown, with two budgets and two sets of losses for one page |
| How do `duration` and `--by first_error` get their events? | As one more step that no pattern needs. The semi-join reduces it like any other | A separate round after the join, which would need the IDs of all matches |
| What does the index hold? | One column with the request ID of each event that also has a trace ID, and those IDs in the trace directory. A segment records which kinds of ID it has | The low half of each 128-bit ID. Fleets without 64-bit IDs would pay for it, so those pairs are read from the log |

`LinkSnapshot` in `model/src/links.rs` is all that another index must implement.

## Wrong guesses

- LEB128 gaps took 413 MB for the broad step below. A Rice code saves a byte on each of three lists, which each travel two hops.
- With unmeasured clocks, a proxy's error was first in 23% of the rows and 47% of the timelines, since it names no span. A line with
  only a request ID and a duration now encloses the spans. Both then name the origin in 1,000 of 1,000 traces.
- The first version gave 64-bit IDs the margin. The oracle's reading, that such an ID is the same ID, is simpler to explain.

## A broad step

200 agents on one shared 32-core machine. 50 proxies log 5 million request IDs in an hour, and 150 backends log each beside its trace
ID. 5,000 of those traces fail. Linking all IDs reads no log, and linking only the failed traces reads their events.

| Query | MB in all | MB into the busiest agent |
| --- | --- | --- |
| `{proxied}`, with `--no-link` | 105 | 1.5 |
| `{proxied}` | 377 | 4.5 |
| `{proxied}`, with `--margin 1m` | 543 | 6.4 |
| `{proxied} and {failed}`, linking all IDs | 275 | 3.5 |
| The same, linking only the failed traces | 24 | 0.8 |
| `{failed}`, with 100 timelines | 1.3 | 0.1 |

With a margin shorter than the window, each link carries its own times.

## The generator's fleet

8 agents with 1.2 GB, with and without `--variant proxy`. Times are medians of 15 on the same shared machine, and only indicative.

| | Trace IDs alone | With the proxy |
| --- | --- | --- |
| Index | 44.5 MB, as in 0.2.0 | 48.0 MB |
| Flagship: time; log read; network | 9 ms; 1.07 MB, as in 0.2.0; 0.86 MB, as with `--no-link` | 10 ms; 1.21 MB; 0.91 MB |
| `trace` with a trace ID: time; log read | 2 ms; 15 KB | 3 ms; 32 KB |
| `trace` with a request ID | | 6 ms; 39 KB |
| `{retrying} and duration>1s`, with 7,009 matches | 0.3 s; 125 MB of log | 0.6 s; 143 MB |

## Memory

A proxy with 2.5 million IDs peaked at 485 MB. It held each ID in 16 bytes and each link twice in 48, and a node with pairs collected up to 3 million in 56.

- An ID now takes 8 bytes, and a link 24, or 40 with times of its own. All queries share one budget for them, which holds 2 million.
- Pairs are collected 262,144 links at a time, by a range of children that shrinks as they arrive. Each range reads the pairs again.
- With 1.9 million IDs on one proxy, and four fifths of their pairs on one backend, no agent went over 167 MB, and with three such queries at once 177 MB.
- At first a query took whatever memory was left. Two of three were then cut to an empty range. They now wait, and ended after 3.4, 6.8 and 10.3 s.
- A test with a `query_memory` of 2 MiB ran into its timeout of 60 s. The search for the longest window never accepted one that fitted, as its tuples were few for the tuple budget,
  and each further try waited 15 s for memory that the same query held. A query now waits only for other queries' memory, and the search accepts 70% of the limit on IDs.

A link's own times were two LEB128 integers, with the length relative to the shortest, which is one that the window has clipped. The start now has a fixed width, and the length
is relative to the median. On those 4 agents, `--margin 1m` takes 62 MB against 47. The table's 543 MB were not measured again.

## Open

- `duration` parses every event of the traces that the other steps leave, since the index has no column for logged durations.
- A shared line is written once, but crosses the network once for each trace.

## Placeholders in early revisions

With nodes paused at random, `random_linked_revisions_are_right_for_their_coverage` failed on an `unknown-` trace in about a third of the runs of seeds 9, 72, 88 and 97.
For a while the test skipped such queries. I suspected a node that misses the member search, and then a late `AddLinks` of a hedged owner. Both guesses were wrong: in each kept
answer the engine was right, and the oracle had three faults.

- The reference reads all events only of the traces whose IDs the answer names. An `unknown-` record names none, so its lines with a 64-bit ID that match no step were in no trace.
- The first trace that had all lines of such a record claimed it. A linked line can be in several traces, so the right one was left without its record. Records with events
  now take part in the bipartite matching of those without.
- It required a line with a 64-bit ID although every event with the 128-bit ID was in a `fetch` gap. Those events are the link's pairs, and it already allowed the same loss for
  request IDs. The timeline is not `whole` then. Returning the winners' links from the owners would keep such lines, for more bytes in every shuffle, and is not built.

So the oracle requires no line of an `unknown-` record, and only rejects lines that are not its trace's. Random pauses seldom reach that code: 24 seeds with pauses just before the fetch gave
1 to 4 such records with events. `crates/testkit/tests/oracle.rs` therefore has right and wrong answers for each rule.
