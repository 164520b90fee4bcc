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
