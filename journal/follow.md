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
