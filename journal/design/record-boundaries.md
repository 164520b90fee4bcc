# Where a record ends, and what a crash is

## Problem

With real software, four kinds of line went to the wrong event, each with a `complete` answer:

- A crash report had no level, or joined the previous `info` line and its trace. `level>=error` found one of five dead processes.
- A timestamp after other text was decided by counting words and apostrophes. Rows of a table became events (bug 1371). The fix for quoted
  times then joined `o'brien 2024-…` to the previous event (bug 1391), and go-redis's `redis: 2024/…` had always been joined.
- morgan's request lines joined the previous record, and a logged response body took the stack trace from its error.
- A line of stdout ended a traceback on stderr.

## Timestamps after other text

`17 2024-03-05 10:00:00 declined` is a row or a worker's record, so no rule on the line alone is right. The gate's `line_forms.rs` has ten forms,
each as a record and as a past, recent and current line of a message, with three starts of the file.

| Option | Result |
| --- | --- |
| Count words and apostrophes | 66 of 120 wrong |
| A prefix counts as a logger's if the first lines have it in time order | Not built. A row with the time of its own record is in order too, so the gate's current lines would be wrong without a mark |
| It counts only if its time is strictly after the previous record's, and not after the next one's | Kept. A message cannot mention a time that lies after its record and before the next, except by chance |

Of the rest, a time over 1 s in the past continues the record, and any other starts a marked event. 18 of 120 stay wrong: a record whose time is
quoted or has no message after it, and a whole syslog line inside a message. [lines-inside-messages.md](lines-inside-messages.md) reduces them to 3.

The mark must be a function of the frame and the file's first bytes, because a frame is also read alone. So it cannot use the previous
event's time, and a second logger that first writes after 8 KiB would be marked on every line. A source location after the time, which Go's
libraries write, is evidence in the line itself and removes the usual case. A file whose own lines have prefixes has no marks.

## Crashes

The first lines are rows of `tables/crashes.rs`, taken from the output of Java, Python, Node, Rust, g++, glibc and bash, and from the known
texts of Go, .NET, Ruby and PHP. One table gives both the boundary and the level. They use the templates of the other tables, whose masks of
first and last bytes reject most lines at once. A regex would have been shorter, but the parser compiles none by default.

Letting every later line continue a crash was considered and rejected: in a log without timestamps, the restarted program's output would
join it. The lines of the reports are listed instead. A line that the list lacks becomes an event without a level, which hides no crash.

An uncaught Python traceback after a warning or an error stays with it: `logging.exception` at module level writes the same bytes.
A warning that mentions no failure is then marked as a possible `error`, so that `level>=error` cannot miss the crash silently.

## The other stream of a container

At a change of stream, the framer looks ahead for a further line of the other stream's event. A reader must withhold a frame while that is open,
which broke `--follow` once (bug 624). So it looks only after a warning, an error or a stack trace, for at most 16 lines and 1 s. The test tries
every interleaving of two records, in both envelopes.

## A payload in a syslog line

The first attempt took every inner record without a level and with another time for a payload. Two older tests showed a logger without levels
whose output waits in a buffer for minutes. So it takes another day, or the name of an event in place of a message.

## Cost

Instructions of the read loop on the samples, by callgrind, against the commit before these changes:

| Step | Change |
| --- | --- |
| The first version | +4.3%. Searching each line for a stack frame was most of it: Kafka ends every line in `)` |
| Deciding by the line's end whether to search | -1.1% |
| Parsing a first line's header once instead of twice, and building the tables' masks by row instead of by byte | -6.5% |
