# Undecided events in queries

**Problem.** The parser keeps the other readings of an event that has several. A query must flag exactly the answers that depend on them, with and without the index, and logs without such events must cost nothing.

## Where the mark is

| Option | Result |
| --- | --- |
| A reserved field, which shapes index like any other | Rejected. Every consumer of fields would have to hide it: `fields`, groups, bare words, the oracle |
| A bit for each block, and a scan of marked blocks | Right, but one marked line in 900 KB makes every query parse the whole log |
| A list beside the fields, a bit in the row's shape, and the aspects in each block's times | Chosen |

A query first intersects the aspects that it depends on with those of its window, which is usually empty. For IDs, levels and services it then reads only the marked rows that match once the affected predicates are assumed
to pass. Marks of times and boundaries depend on earlier events, so a parse of one frame loses them, and their blocks are scanned. A block also records the range of its other times, which may lie in a window that the block does not.
A lookup by ID scans only the marked blocks that the trace directory names, which has the candidates too.

Each candidate is then evaluated under each reading, and its contribution is compared: whether it matches, its groups, its bucket and its IDs. So `service:shop` is exact beside a line of `pay` or `billing`.

## IDs in a pattern

A gap makes every absence of the whole fleet `possible`, for one line on one of 2,000 nodes. So the doubt travels by trace.

| Option | Result |
| --- | --- |
| Nodes send the doubtful traces to the coordinator | Needs a limit, and finds no match that exists only under the other reading |
| A tuple in each candidate trace, and a gap if a link is in doubt | Nearly every such event pairs a request ID, so the gap stayed |
| The event is in all candidate traces, as a batch is, and has a step of its own | Chosen |

That reuses the index's path for events in several traces. A request ID that only some readings link gets a link to itself, so its lines are both in the candidate trace and in their own. The step passes the semi-join as any other does.
Its index follows the auxiliary step's, so a pattern of 15 or 16 steps gets the gap, and no limit falls. A node selects the step only once it has seen such an event, and then counts again.

The first round precedes any knowledge of feature levels. A node therefore sends candidates only if the coordinator's parameters allow it, and a relay of an earlier release drops that permission. An old owner would be certain of both
traces, so a join on owners in a mixed fleet leaves out the nodes with candidates, as `version`.

**Cost.** One request can count as two possible matches. A query by service reads every row of a file whose lines all have an undecided service.

## Certainty beside a gap

Other gaps only hide events, so a match of the rest stays certain. An `ambiguous` gap is different: the result has its events, under a reading that may be wrong. Making every match of the fleet `possible` would
lose too much. So a node names the log and the window of each such gap, and only traces with an event there lose their certainty. A number that a comparison has skipped is in no result, and costs none.

## Wrong guesses

- The event before an undecided boundary seemed to be in the same block nearly always. A file's last frame is a range of its own, so every query of a file that ended with such a line had a gap. The scan now starts one range earlier.
- `whole` was decided by the text of a gap's detail. Making every `ambiguous` gap break it would have been simpler, but a doubtful number removes no line from a timeline. The node's report now says which kind it has.

## Marked blocks are scanned only near a possible match

The comparison with other systems found the cost of "their blocks are scanned". One OpenStack log of 21 MB in 6.9 GB has stack frames with headers in every block. Every query, even for an absent word, parsed each of its blocks twice,
since each range includes the block before it: 41 MB and 400 ms of CPU for each step. Over a week that is 7 GB for each query. The mean over 37 queries had fallen from 2.0 times the faster database's speed to 0.3 and 0.14, in two runs.

An event's time or boundary matters only if it or its host matches the filter, or if it passes a test that a continuation can pass. One selection on the marked extents finds those blocks from the index.
That is sound only if the host is in the block or the one before, so the build records the blocks where it may not be, and those are scanned as before.

| Change | Logs read before; after | Time before; after |
| --- | --- | --- |
| Only blocks near a possible match | Flagship: 86; 1.9 MB. An absent word: 41 MB; none | Flagship: 169; 15 ms |
| A lookup scans an extent's first block only if a host may be distant | Trace by ID: 3.2; 0.1 MB | 40; 5 ms |
| A file's first and last range first, and the others only outside its gap | `level:error`: 41; 5.4 MB | 128; 31 ms |

The last can leave out a second gap of the same file and window, and so the name of its setting. The coverage is the same.

**Still slow.** A step such as `{level:error}` matches in every block and finds no gap, since those errors have no IDs, so it scans them all: 62 ms, and 184 ms in an archive, whose ranges are joined into one task.
The candidate filter could require an ID. Parsing only the marked rows and their hosts would also remove the 30 ms of the first and last range, but needs the marks in the rows.
