# A node that a query reaches late

**Problem.** Three services log one error per request. With one agent paused for 20 s and no `--until`, a `complete` result counted 635 / 240 / 240, and
`--by first_error.service` blamed the paused node for 394 of 635 failures, none of which began there. The fix of bug 1236 had shortened only the reported range.
Without any fault, `coverage.until` was the last snapshot, and so claimed 153 lines that the other nodes had not searched.

**Result.** 250 / 240 / 240. The 10 are the 500 ms of `clock_skew`. They lie past `coverage.until`, which is now the first range's end, and their timelines are not `whole`.

## What to leave out

| Option | Verdict |
| --- | --- |
| End the window at the start | Loses every line that is dated ahead, such as a log in the wrong zone. That breaks promise 3 |
| Wait until the start plus `clock_skew`, then end the window there | Costs every query 500 ms, and still loses lines that are dated ahead |
| Cut each file at the length of the last listing before the start | Loses what was written between that listing and the start, which for a paused agent is unbounded |
| Cut each file before its last run of late lines | One line with an earlier time, as in an access log that is dated by the request's start, keeps all late lines before it |
| **Hide an event if it lies past the listed length and is dated between the start plus `clock_skew` and the snapshot** | Chosen. A file whose modification time precedes the start hides nothing |

The check sits where `visible_start` already hid the continuation of a frame, so a block that overlaps the late time loses only its shortcuts. Scanning such extents instead would
have added work exactly when a node is behind. A node that is not late sets nothing. The random test found one shortcut that I had missed: the postings' counts served as a lower bound, and dropped tuples that fitted.

The write history has the lengths too, but merges all growth within 1 s, which is twice the bound. `ListedLengths` keeps them to 100 ms, on the monotonic clock.

**Assumption.** Two histories give the same bytes, listings and modification time: a line dated 5 s after the start was written before it by a fast clock, or on time. The second is every line of
every late node, so flagging it would flag them all. Such a line is left out, and its time is past the coverage. A file with one writer does tell the two apart: see [bug 1414](../bugs/bug-1414-late-node-omitted-lines-dated-ahead.md).

A line without a timestamp takes the time of the first listing that has it, so all unlisted lines of such a file would be left out, also those from before the start. They stay, with an `ambiguous` gap if the file has a match.

## When the query started

My first plan was the offset of the system clocks that traces use. It is up to 15 s old. After a step of one hour, of the node's clock or the coordinator's, a prompt node would take itself for an hour late,
and hide lines silently. The median of the peers' clocks shows a node's own step at once, but in a fleet of two both nodes correct for one error.

So pongs carry the monotonic clock with the process's ID, and each hop converts the start to its own. The conversion takes the upper bound, so an error keeps lines. A route outside the grid has no measurement.
The node then assumes that the clocks agree, and reports the age that this gives. If that is negative, or above the coordinator's own, by more than `clock_skew`, the node has an `ambiguous` gap.

That upper bound was wrong after a pause of the caller's machine, and now only decides whether to ask the caller: see [bug 1801](../bugs/bug-1801-paused-machine-hides-lines.md).

A coordinator of 0.3.0 makes no such check. I first left its queries alone, and a real mixed fleet gave the old wrong count as `complete`. The node now reports a gap there.

A resumed query reopens its first snapshot, so the late range is saved beside the bounds. A node without those bounds counts its delay from the first start. A follower gets no cut, since its cursors would pass the hidden lines.

## The web UI

Repeating the first query with its `coverage.until` would double the cost of every search on busy logs. The first query has `until=now` instead, and all others the time that the server made of it.
That would hide a log that is dated ahead, so the page then asks for the newest event after that end. If it is over 1 s ahead, the page searches again up to it, or without an end if it is over a minute ahead.

## Tests

The oracle now forbids an event that was written after the start and is dated over 600 ms past its node's range, and a `coverage.until` past any range. See `late_nodes` in the simulation and on real agents,
`late_lines` in the store's tests, and `growing.test.js`.

## Rows past the coverage

Two tests of a late snapshot had been deleted with the old behaviour. Restored with a `--clock-skew` above the delay, one failed: a row's `covered` still ended at the *last* snapshot, so a bucket that only the late node
had searched looked whole. It now ends at `coverage.until`.
