# Following a search

`search --follow` must neither lose nor repeat a line, although a line can reach the disk after newer ones: loggers buffer,
clocks differ, and a node can be away for minutes. The options were weighed on paper, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| Poll from the newest timestamp seen | Loses every late line. |
| Poll with an overlap, and drop repeats | Sends each line once per poll of the overlap: 240 times for 2 minutes at two polls a second. |
| A subscription with file positions on each agent | Exact for any delay, but needs long-lived state on every node, and its own failover and admission. |
| Poll the count per second, and fetch the seconds whose count changed | An ordinary query, which the index usually answers. A line travels about twice. |

A filter that the index cannot answer scans its whole window on each poll. So a poll looks back 10 s, and one every 10 s looks
back 2 minutes. At first that was all, and a later line was lost without a notice. Now a sweep counts the whole window per
minute, at most a twentieth of the time, and polls the minutes that changed.

The first version remembered returned lines by timestamp and ID. An event without a timestamp takes its file's modification
time, which changes with every write, so they are now remembered by node and ID alone.

With no horizon, the IDs cannot be dropped by age. But files only grow: once a sweep is complete, every match before an offset
that was returned before it has been returned too. So one offset per file replaces them.

With `--limit`, everything before the first printed line was at first ignored, which lost a line that a logger flushed just after
the start. Now the matches per second of the hour before that line are counted once. If a second gains k lines, the last k of each
file in that second include them. The first version printed a left-out line of another file along with a late one, and a test
caught it. Lines that precede one of the first result in their file are now ruled out; for other files the excess remains. Counts per
node would narrow it, but take 3,600 rows for each node, and were not built.

A file that moved into an `olddir` of an unknown name joined another stream, got a new ID, and was printed again. Recognising its
lines in the client needs memory for each line, so the agent hands the ID over instead. A new file with the same first line would
derive that ID again, so IDs are now checked against those of all streams.

## Events that grow, and IDs that repeat

Counts do not change when the last event of a file gains its stack trace or the rest of its line, so 0.2.0 printed half a line and never
the rest. And "one offset per file" dropped the lines of a program that overwrote its log with the same timed banner, which gives the same ID.

| Option | Why not, or why |
| --- | --- |
| Fetch every second again after a delay | No delay is long enough for a buffered writer, and every line travels once more |
| Fetch with one line of context, to see whether an event has a successor | Needs no change on the node, but triples the lines of a sparse filter |
| A cursor per file in each request | Exact, but 2,000 nodes with 200 files each make 6 MB per poll, unless the tree routes cursors |
| The node flags the last event of a file, and the client fetches flagged seconds again with a backoff | Built. It costs one read of 512 bytes per file whose last 64 KiB have a returned line |

The client now keeps a hash and a length per event, which shows what an event has gained and also that an ID has other content. Only past
500,000 events does it fall back to an offset per file, with a time so that newer content under the same ID still passes.

A fragment is held for 5 s and not for ever, because a crashed program's last line never gets its newline. The first design hashed the
fragment with its event. That fails when the cut falls inside a timestamp: the fragment first continues the previous event and then leaves it.

The left-out lines of `--limit` are now counted per minute before the last hour, and per node when a missing node returns. Before, both
cases dropped late lines. A bucket that loses a line to a deletion and gains a late one between two counts still hides it.
