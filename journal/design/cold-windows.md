# Long windows on a cold, slow disk

## The problem

The flagship over 7 days on one node made 14,122 reads for 213 MB. On a cloud disk of 3,000 operations per second that is
about 5 s, against a target of 3 s. The fetch round looks up 100 traces in the directory of each of about 120 segments. The
window cannot be narrowed to the matches' times, since a trace may have events anywhere in it.

`strace` on one day (38 GB, 17 segments), after the first change below, gave the rest: about 710 reads of the lines
themselves, 240 of their blocks, 100 of the directory, and about 20 per segment. Those 20 were the two tables, and the
postings and stored lists of two steps in several passes.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Why not |
| --- | --- |
| Day segments | A merge would hold a day's stored lists, about 150 MB. A one-hour query would read a day's postings, a deleted hour would free nothing, and untidy logs would hit the dictionary's limit first. |
| A day file that contains 17 segments | It copies 1.5 GB in one step, during which live files are not indexed, and also frees space only by the half day. |
| A filter or directory per day beside the segments' own | At least 0.15% of the log more, with the index at 4.1% already. |
| One shared directory per day, which replaces the segments' own | Chosen. |

Directories keep 30 bits of a hash at any size, so a merged one is as large as its inputs: shorter gaps pay for longer block
numbers. One day's index was 4.13% of the log before and 4.14% after.

The trace directory moved to the end of a segment. Dropping it is then a copy of the file's start with a new header, under
the same ID. Truncating or punching a hole would save that copy, but running queries still read the old directory. Each step
is one atomic rename: after a crash a segment has its own directory, a shared one, or both. A segment with neither counts as
absent. Word directories stay in their segments, because a word search reads each segment's shape table anyway.

## Stored rows in two sections

A stored row had its shape, offset, length, time, fingerprint and numbers together, and a tuple needs only three of these.
They now lie apart, and go straight into tuples without the general path's columns. The postings of a message's shapes are
adjacent, so they take one read.

The first version took this path only for blocks with one list, since several lists needed the offsets for their order. But
`level:error` covers several messages on a checkout node. Each row now has its rank among the block's stored rows, for one
more byte. That gain was not measured on its own.

## Results

`insitu-bench retention --history 24h`, the flagship with a cold page cache. The first two rows are single runs on a machine
at a load of 70 to 130, so their times say little.

| Version | Read calls | From the disk | Cold | Warm |
| --- | --- | --- | --- | --- |
| 0.1.0 | 2,755 | 49 MB | 385 ms | 135 ms |
| Shared directory alone | 1,359 | 33 MB | 188 ms | 103 ms |

On an idle 8-core machine with the disk limited to 3,000 operations and 125 MB per second, taking turns. `dd` with direct
reads measured 3,100 and 133. The second row also has smaller blocks and a faster join and fetch.

| Version | Read calls | From the disk | Cold | Warm |
| --- | --- | --- | --- | --- |
| 0.1.0, one day | 2,696 | 44-54 MB | 676, 692, 667 ms | 84-92 ms |
| Both changes, one day | 1,301-1,319 | 33-42 MB | 308, 252, 244 ms | 84-99 ms |
| Both changes, three days | 1,880-1,907 | 65-69 MB | 490-574 ms | 196 ms |

Seven days on the first machine took 4,700 read calls, 2,210 disk requests and 127 MB, and 1.07 s against 0.86 s warm. The join
there runs in four passes, each of which reads the stored lists again from the page cache.

A further day now costs about 290 read calls and 14 MB, so the bytes are the limit. The same query's bytes vary by 10 MB
between runs, probably by the kernel's read-ahead, which is 8 MB on that machine.

The design asked for tens of reads for a rare step over 7 days. That holds for a trace, but not for a step: it takes four or
five reads per segment. Its tuples alone are about 10 MB a day, which such a disk counts as 40 operations, and which take
three times as long as those reads. So fewer reads would gain little.
