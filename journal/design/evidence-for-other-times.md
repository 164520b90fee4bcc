# Evidence for another zone, year, pass or line end

**Problem.** Five cases gave a wrong `complete` answer, because an ordinary input has the same bytes. For each, the agent now flags the part that other evidence separates. The tests are in
`crates/storage/tests/rotation/{time_evidence,cuts}.rs`, and the eight of the fixes failed before them.

## A zone west of the host's

A last event that is whole half hours before the last write also fits a copy. By calculation, a copy at a random time fits a tolerance of 2 minutes each way in 4 of 30 cases, so flagging all would flag 13% of copies.
A tolerance of 2 s each way fits 0.2%. The new evidence has that tolerance, or needs two files to agree:

| Evidence | Why a copy lacks it |
| --- | --- |
| The birth time is over 2 s before the last write, and the first or last event fits | A copy is written at once |
| The write history has the append of the last dated line | Later output changes only the modification time |
| The previous rotation has the same offset | Copies of two files end at one time, and their events do not |

The limit of one day no longer applies to a file that grew on the host: its gap used to vanish when it became idle. A word such as `NPT` is a gap unless the last write or `timezone` decides.

**Proof of A6.** A job in Lima writes one line at 15:00 UTC. Or a line of 10:00 UTC is copied at 15:00 UTC. Bytes, birth time and modification time are equal, and the second is ordinary. `timezone` decides.

## A cut in the unindexed end

The record had no last event for such a file, and took each cut for an edit. Reading the last line at each listing would separate the two, but costs each query a read and a parse for each growing file. The catalog's hash of the last KiB changes
in most edits too. So the time from the last remaining event to the old last write is a hole, and an edit of a log with an unindexed end has that gap too. It includes the remaining event's time, since lost events can share it.

## 1390: a cut line without a timestamp

Flagging each match of either part would flag each job that ends its output without a newline. It is flagged if the older file ends at a multiple of 512 bytes, as a buffer does, or if the parts resemble the start or the end of other lines.

**Proof of A5.** One run prints `checking disks\nok` and the next `start 5\n`. Or a rotation cuts `okstart 5`. The files and their times are equal, and the first is ordinary. No setting decides it.

## 1026: a short hourly job

Two runs of under 5 s have no step back that differs from the reordering of threads. Each line within 5 minutes after the first of an hourly burst now has both readings, if the second precedes the last write.
That also flags one run of a longer job, once a year. The first window was 10 s, which left a second run that starts 30 s later within its hour silently wrong.
A look ahead to the next run would lift the flag from most jobs, and is not built.

## 1163: pauses that add up to a year

A stale clock returns to a time after the one that it left, and has a time of day of its own. A return to over 5 minutes before, or one time of day in all three lines as with a half-yearly job, is now a gap. So is any return if the file's birth time, first listing or
previous rotation fits the earlier year. These only flag: a stale clock also sets file times.

**Proof of A7.** A host logs on 4 March at 23:00, boots with a clock of 26 December, and logs again at midnight. Or the three lines span a year. In a copy, or without birth times, bytes and times are equal, and the first is ordinary. The first line's date in the name decides.
