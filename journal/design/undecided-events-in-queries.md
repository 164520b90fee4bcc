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
