# Lines that look like records inside a message, and the reverse

## Problem

After [record-boundaries.md](record-boundaries.md), four kinds of line still gave a wrong `complete` answer:

1. A second logger's line whose time is quoted or last joined the previous event.
2. So did one with a new prefix in an unstated, earlier zone.
3. In a log without timestamps, `INFO 2020-03-01 10:00:00 batch loaded` dated that line and all later ones.
4. A line of a message that starts with a timestamp or a level started an event.

The gate had 18 wrong boundaries among its line forms, and 150 among its real layouts.

## Options

| Option | Result |
| --- | --- |
| Mark each layout that the first 8 KiB lack | Not built. A mark that depends only on the frame flags every line of a second logger that first writes later, and of the main logger after long startup output |
| Join a line that is out of order | Not built. A wrong join hides an error without a flag, and an event cannot be marked as possibly two |
| Let `pattern` decide strictly | Not built. It would join the second logger's lines in each source that has a pattern today. `event_start` is a new key |
| Mark by the previous event: its time, its level, and whether it ends in a colon | Kept. `ReadState` carries that, and storage already scans for marks that depend on earlier events |

A message is written at one time, and a record that has further lines usually announces them or reports a failure. So the evidence is a time out of order,
a layout that no sampled logger has, and the end of the previous event. While lines are undecided, the next is compared with the last certain event:
otherwise the second row of a table is in order after the first.

For kinds 1 and 2 the framer now starts an undecided event, except in a *body*, which is directly after a colon or an unindented line of the message.
Any lag up to 26 hours fits some zone and some pause. The first version therefore marked `| 7 | 09:59:58 | declined |` two seconds after its record, which undid the fix of bug 1371.
A row, whose prefix has no letter, now needs a lag of whole half hours, less a pause of up to a minute.

For kind 3 the line loses its date, and keeps it as its other reading. Dropping it without a mark would be wrong for a prefixed logger after 8 KiB of startup output.

## What no parser can decide

Each row is one sequence of bytes. Flagging the rare history would flag the ordinary one.
`event_start_decides_between_one_record_and_two_with_the_same_bytes` builds them, and shows the setting that gives each reading.

| Bytes | Ordinary history | Rare history |
| --- | --- | --- |
| A record, then a line in its layout | Two calls to the logger | One message that contains a line of the same log |
| A record, then a syslog line with the current time | Two loggers | One message that contains a line just received |
| `INFO served`, then `WARNING: disk is slow` | A library that writes to stderr | A message that contains a tool's output without announcing it |
| Two unindented lines without timestamps | Two calls | One call with a newline |
| A dump with `Date: …` and the current time | An HTTP response | A second logger that writes `Date: …` directly after a colon |
| A record, then `17 09:41:00 declined` | A row of a table | Worker 17 in an earlier zone, after a pause |

A container's lines get no such mark. The runtime dates each of them, and a process flushes its buffered stdout after any line of stderr, so an old record can follow a colon in an ordinary log.
A JSON, logfmt or access line is marked only after a colon. After an error, an old one has the bytes of an access log's entry for a long request.

The marks that depend on the previous event are absent when a frame is read alone, as its inherited time is. The tests still compare them between whole and chunked reads.

## Cost

Instructions of `examples/throughput` by cachegrind, in a release build without LTO, on 500 KB of nine samples, against the commit before:

| Step | Change |
| --- | --- |
| The first version | -0.3% to +4.6% |
| Reviewing only text events that are distant or undated, and inlining two small functions again | -3.9% to +1.5% |
| Inlining `Record::new`, and no iterator adapters in the skeleton's hash and the time's layout | -4.2% to +0.3%. The only increase is a klog file in reverse order |
