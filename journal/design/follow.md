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

## Cursors on the nodes

Counting did not converge. It took 2,500 lines and some thirty fixes, and still had four silent faults: a deletion cancelled a late line (214), an
edit repeated lines (1177), an unseen rotation was missed (1295), and a follower ended `complete` after retention had deleted lines during an outage.
Equal counts do not prove equal content, so each fix added a guess. A byte position does prove it. The sections above describe the follower of 0.3.0,
which agents still serve.

| Option | Why not, or why |
| --- | --- |
| Keep the counts, and add a gap for replaced files | Ends 214 and 1177 as silent faults, but keeps the sweeps of the whole window, and cannot tell whether a deleted file was read to its end |
| Cursors in each request | 2,000 nodes with 200 files make 6 MB per poll |
| A token for each node in each request | 16 KB per request, which every node receives: 32 MB per poll |
| Cursors on the nodes, and a poll number with a list of exceptions in the request | Built. The request is constant while all nodes answer |

A poll is an ordinary search of a snapshot whose earlier bytes are hidden, so it has the failover, admission and paging of any export. The client went from about
2,950 lines to about 1,100, and the nodes gained about 1,250.

- **Several attempts at one poll.** A hedge, a resumption and a restart for shared files each take their own snapshot, and the node does not learn which one the client has used.
  Keeping the last snapshot loses the lines that a resumption skips. Taking the minimum for each file fails when a file is replaced between two attempts. So the first attempt sets the cursors,
  one that raced with it takes its snapshot again, and the first poll after an agent's restart does not advance them.
- **The last event can grow.** A cursor at its start would return it with each change of the file, also if `--limit` had left it out. So the cursor is the length, and the next poll
  parses the last frame at the old and at the new length and hides the events that are equal. The parser's state is kept with the cursor, so a poll parses the new bytes about three times and nothing else.
- **Fragments.** The client printed half a line after 5 s, and all of it later (813). The node now ends a file at its last newline. A crashed program's last words are shown in a notice.
- **Shared files.** With an owner, the other reader's cursor passes lines that only the owner was to return, and they are lost if ownership changes. So each reader returns them, and the client
  drops the second copy by the file's identity, the offset and the text.
- **Deleted files.** A gap for each file that vanishes would make each follower `partial` at midnight. The agent's own listings, about one a second, show whether it had grown past the cursor.
  If not, only a live file is in doubt, and it is a gap if it was being written, if a rotation appeared that no poll has seen, or if the agent was down or did not list it for 10 s (2 s after a missed poll).
  What remains is a line that is written to an idle log and deleted before the next listing. That leaves the same disk as the deletion of an idle log, which every finished pod causes, so
  flagging it would flag each Kubernetes node. It is a stated assumption.
- **Replaced files.** `sed -i` and a rerun with the same banner both leave a new file whose first timestamp is not after the old one's last. Only its later events are printed, with a gap.
- **Agents of 0.3.0** have no cursors. Keeping the counting for them would keep all its code and faults, so they are `missing` until they are upgraded, and then start like a node that was down.

With an agent killed, a line appended and its log replaced, 0.3.0 ended `complete` without that line, and the cursors end `partial`. Three followers on four nodes, with late lines, rotations and 17
kills and pauses in two runs of a minute, neither missed nor repeated any of 48,500 lines. `cursors::polls_return_each_match_once` in crates/storage/tests/store cuts, rotates and compresses logs at random.

Wrong guesses: the client's check that an export returns as many lines as it has counted also runs without a resumption. It truncated each poll in which a late node applied `--limit`, so that node's
cursors never advanced. And `touch` changes the revision in a content mark, which would have made it a replacement, so a cursor has the plain hash.
