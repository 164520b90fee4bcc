# A query pays for the files that have changed

## Problem

A rare one-hour search cost an agent 77 to 84 ms of CPU with 7,000 files, against 4 ms with 10. Each snapshot asked for every file's stamp, reconciled all identities,
and derived each file's format, head, parts, order, deletion record and continuation again. The first query after a restart also read the end of every Docker archive.

## Method

`insitu local` with one agent, which is also the coordinator: 10 streams, half of them Docker's JSON, each with a live file that grows before each query and 699 small gzip files that are days old.
The figure is the median of the process's CPU time over 100 queries. The builds are optimized without LTO, and the machine was busy.

## Roofline

7,000 calls of `statx` took about 11 ms here, so no design that asks for each stamp meets 3 ms. That leaves 0.4 µs for each file, or about four cache misses.

## Options

| Option | Result |
| --- | --- |
| Share one listing between concurrent queries | It existed already, and does nothing at two queries a second |
| Watch the directories | Rejected. Each write of a live log would queue an event, and a write through a link in another directory has none |
| Give a snapshot only the files of its window | Not built. Gaps, context, order, links, bounds and second readings all look at files outside it. It is the way to a cost that does not grow at all |
| Watch the inodes of idle rotations, list only growth, and share each indexed file's layout | 81 to 12.2 ms |
| Also copy a file's window and flags into the query's own array, and skip decided files in the reports | 12.2 to 7.8 ms |
| The second row when the watches are missing, as on NFS | 22 ms, under a profiler |

Three alternating runs, in ms:

| Files | Before | After |
| --- | --- | --- |
| 1 | 2.6, 3.0, 3.8 | 2.9, 3.6, 3.4 |
| 10 | 3.9, 4.2, 4.6 | 4.4, 5.2, 5.2 |
| 7,000 | 77, 84, 78 | 8.5, 9.9, 10.3 |

The later build also had other changes. Two further pairs with 10 files gave 5.0 and 6.0 before, and 4.9 and 5.2 after, so no difference is shown there.
With one file, the scan threads have 28% of the samples. The rest is the coordinator and the client's TLS handshake.

**The target of 3 ms is missed.** A file still costs 0.7 µs, spread over about 25 passes of which none has over 6%.

## Why a listing of growth is right

- It needs a full listing in which no file was compared, no name changed and nothing failed. It accepts only a plain file that keeps its lineage. Everything else leads to a full listing, so the rules of identity exist once.
- A file counts as watched only if its stamp, read after the watch was added, is the listed one. Events are counted before the full listing, and any later event, also an overflow, ends the baseline.
- The last file of each stream, and every file on another file system than the known local ones, gets a `stat` each time.
- A write through a memory map has no event until the map is closed. The first version watched plain rotations too, and so gave old answers for up to 60 s, also to a logger that fills a preallocated file.
  Only archives are watched now, which no logger maps. The figures above are from before that change, so plain rotations cost what the row without watches shows.

## Wrong guesses

- A listing that found another thread adding the watches went on without any, and its baseline cost 22 ms per query until it expired. It now leaves no baseline.
- Updating the catalog's state for each growth would copy the maps of each live stream. The baseline keeps the grown identities instead, and they are applied when the state is needed.

## The restart

The start and the first query read 27.4 to 28.1 MB in 680 to 840 ms of CPU, and now 13.6 to 14.1 MB in 470 to 500 ms. Reading the state's copy only if it is newer saves 8.7 MB.
Storing the boundaries that split no frame saves 4.5 MB with these small files. The state itself is most of the rest, with 1 KiB of each file's start.
