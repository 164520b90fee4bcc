# The order of a stream's files, and the times of undated lines

## Problem

`then` trusted file position across a whole stream, and the files' ranks were a guess. With one worker that kept the old file for 5 s after
logrotate's `create`, `{start} then {done}` found 950 of 1,000 requests, and the reverse pattern 50 `certain` ones. A file that began with
100 late lines sorted before its predecessor once it was renamed, and a count went from 200 to 0.

An undated line took the previous timestamp however old, or the file's current modification time. So a `panic:` after three quiet days
was not in the last hour, and all of uvicorn's lines moved to the present with each request.

## Order

Only the chosen options were built. The others were ruled out on paper.

| Option | Verdict |
| --- | --- |
| Better ranks, from names or modification times | No rank is right for two files that are written at once |
| Position only within a file | Right, but each tie at a rotation becomes `possible`, and with timestamps in whole seconds every busy rotation has ties |
| Compare the exact time ranges | They need a parse of both files before the first tuple, which doubles the first scan of an unindexed node. Using them only once indexed would let the index change an answer |
| The older file's modification time as its end | It is the time of a copy or a compression too often, and is hours off with a wrong zone |
| **Compare the last 256 KiB with the first 8 KiB** | Chosen. The index stands in for the read where its bounds imply the same result |

Files that pass form a *run*, which has one stream ID in tuples. So the join did not change, and a wrong sort can only split a run.
The end of an unindexed archive costs a pass. Runs are therefore named after their newest file and resolved on first use, so a query
on the last hour never examines an older archive.

A wrong guess: that timelines could use the same IDs. Two runs of one log then counted as unrelated, and the rule "parents first" reversed
events that were 60 s apart. The low bits of a run's ID now name its log, and a timeline merges a log's runs by time first.

## Undated lines

The catalog keeps the modification time with which it first listed each range of bytes. The parse applies it, and the index stores the
result like any other time. That removed the row flag and the per-query substitution of the modification time.

- Substituting at query time would keep scans and the index equal after old spans are merged, but needs the offset of every row in each
  block with undated events. Merging instead keeps the error under a tenth of a line's age with 256 spans over 20,000 s of growth.
- Giving *every* undated event its write time fails for content that the agent finds later: a day of output between dated lines would move to
  the last write. So the previous timestamp stays unless it predates the span, or the event is after the span's last timestamp.
- In a text log any line continues the event before it, so a time alone was not enough. A pause of 5 minutes ends a frame too.

Still unknown: the time of an undated line in the middle of content that the agent never saw grow.

## Records in two files

Dropping a tuple because another file has an equal one would lose real events with timestamps in whole seconds, and comparing bytes for
every tuple defeats the index. So the result keeps both, and a sample of up to 1,024 tuples decides whether to compare bytes and give a notice.
