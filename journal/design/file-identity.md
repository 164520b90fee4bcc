# File identity and consistent listings

## Problem

An index, an event ID and a running query all refer to "the same file", while logrotate renames it, copies and truncates it, and
compresses it. Inodes fail at copytruncate, compression and inode reuse. A hash of the first N bytes fails for files that are
shorter than N, and for files that start with one banner. Those two were ruled out on paper, from other readers' bug reports.

## Design

One identifier was asked to do three jobs. They are separate now.

| Job | Mechanism | If it is wrong |
| --- | --- | --- |
| Name a generation | Hash of the stream's path and the content up to the first line with a time; carried from listing to listing | An index is rebuilt |
| Trust an index or a read | Marks: hashes of the 1 KiB before an offset. A read is verified *after* it, by the file's stamp or by two marks | Wrong bytes |
| Drop a copy | The longer file has the end mark of the shorter one, within one stream | Lost or repeated lines |

So the ID may be a heuristic. The first timed line is the shortest prefix that tells generations apart, and it is there from the
first event on, so the ID does not depend on when the file was first seen.

A listing is consistent if the directory had the same names and inodes before and after the files were examined. That does not
cover copytruncate, which changes no entry once the copy exists. There the order matters: the source is examined before the
copy, so a source that is found truncated implies a copy that is found complete. The opposite race makes the copy look longer
than its source. It is told from a new live file that holds only the banner by looking at the source again.

A stamp (inode, size, mtime, ctime) proves that nothing changed only if it was 20 ms old when it was taken, since two writes within one
kernel tick get one timestamp before Linux 6.13. Younger files are verified by content.

A listing holds no descriptors. Opening every file for each snapshot would pin deleted files, and need thousands of descriptors
under load. The price is that a reader must find its content again by listing, and that a file deleted in mid-query is a gap.

## What went wrong

- **Matching a new file to a vanished one by their starts alone** swapped IDs between files with a banner longer than the 1 KiB
  head, and gave a regrown file its predecessor's ID. Now the vanished file's end mark is read from the new file. That was still
  not enough with a 92 KB banner: a shorter file passed as a cut-off copy of a longer one. An exact match now beats a short one.
- **A one-byte `.gz`** was listed as a plain log, because it is too short for the magic number.
- **`olddir`.** A file in another directory was another stream, and a reader followed it there by inode. The logrotate soak broke that twice in its first
  minutes: a slow query saw the file moved and then compressed, and reported `gone`. Readers now accept a file of any stream with
  the same first events and end mark, and well-known archive directories belong to their parent's streams.
- **Unknown length taken as "has not grown".** The model test failed on 2 of its first 160 or so seeds: a file was scanned to its end,
  grew, and was compressed, and the store reused the scan because the archive's length was not known yet. The late lines were
  lost without a gap. The six seeds of the normal run had passed.
- **Preallocated files** grow without changing their size or their last bytes. Found by review. Their length is now where the
  padding starts.
- **A redaction that keeps the length** changes no sample. A new mtime without growth now invalidates the file's marks. But an append
  sets the mtime before the size, so a busy file looked edited: 10 of 16 runs of the concurrent test failed, on ext4 and tmpfs. Waiting for the inode
  lock through `SEEK_DATA` and looking again made it 0 of 40. A false alarm, as `touch` gives, costs a new index and no answer.
- **Compressing an indexed file** made the next query inflate all of it to verify the index: 2.7 s for one full-size hour, on every node at
  the same minute. An archive with the plain file's first 64 KiB and its exact length in the trailer now inherits the marks, and
  the indexer verifies it in the background.

- **An `olddir` with an unusual name** repeated the live file's lines during a copy. Joining every such directory to its namesake's
  stream was rejected, since a retired instance's directory would take another's path fields. The streams stay apart, and a copy is dropped by its
  content. The rule "source before copy" then has to hold across streams, so a retry of any source examines the possible copies again.
- **Order by the first timestamp** failed for a late first line and for ties. Modification times cannot replace it, because `cp -r` leaves them in
  name order. The key is now the median and the latest time of the first 8 KiB, then the modification time if it is within a minute of those.
- **An overwrite in a growing file** cannot be told from an append without reading the whole file again. So only what a search returns is checked
  against its filter, and a mismatch discards the file's index.
- **Reads of many lines at once** lost copied lines together with those that `copytruncate` had destroyed. The logrotate test once lacked 43 lines that
  were on disk. The first guess was a race in the listing, but their offsets were at no boundary of the copy's buffer. With a copy that lacks the last 10 of
  9,000 listed lines, a search returned 8,684 and a `gone` gap. A read that fails as `gone` is now halved until it is one line, and the search returns 8,990.

## A short count that was never reproduced

One run of the property test at ff24ef4 gave a count 5% short right after a rotation. Its seed and output were not kept. The layout
and the scan cache had hardly changed since, so the fault could not be assumed fixed. All runs below shared a heavily loaded machine.

| Test | At ff24ef4 | Later |
| --- | --- | --- |
| The property test, without `fields` queries | 122 seeds: no failure before a node was killed | 40 seeds of both property tests pass |
| Counts and joins under random plans after each of many rotations | 296 seeds pass | |
| The store against a fresh scan, while other threads list and query during the rotations | 17,508 comparisons agree | 14,310 agree |
| The rotation model beside concurrent queries (now a regular test) | 39 seeds pass | 298 seeds pass |

With a dead node, five of the 122 seeds gave short counts at ff24ef4, such as 658 for 678. All had an absence inside a negated operand, which f60244e
fixed. Nothing shows that the original failure was one of these, so its cause remains unknown.

## Soak

Ten logrotate modes side by side for 10 minutes, about 550 rotations and 1.3 million lines each (a tenth of the lines for `copy`), with the index on:
33,388 queries, none with a lost or repeated line. `copytruncate` itself destroyed 0.4% of the lines on this overloaded machine,
and 12 queries that had listed such lines reported them as `gone`.

## Listing cost

200 files, 169 of them gzip; p50 of 1,000 listings, in two alternating runs on a busy machine.

| Change | Before | After |
| --- | --- | --- |
| `fstatat` relative to the open directory, and no rebuilt ID map (one commit; not timed apart) | 475, 384 µs | 346, 331 µs |
| Storing each fingerprint once instead of twice: state file | 443 KB | 223 KB |
| The same: restart and first listing | 4.3, 3.1 ms | 1.9, 1.8 ms |

On a quieter machine the first version had taken 303 µs, so the noise is as large as the first gain. The kernel has about two thirds of what is
left. Going lower means not calling `stat`. Skipping old archives was rejected because `gzip -c more >> a.gz` changes no
directory. inotify was not tried: it misses writes through NFS and memory maps, and the default limit is 128 instances per user.

## An ID that came back

`app > app.log` writes the same banner on each start. If the file is listed before its first line with a time, the ID comes from
the banner alone. The second start avoided the first one's ID, which was still in use, but the third took it again. `--follow`
stores one offset per generation, so in a run with three starts it printed none of the third one's lines. The catalog now keeps
the last 1,024 retired IDs, and a file without a time in its head avoids them. Avoiding them for every file was
rejected: a file that is moved away and back would be indexed again, and followed twice. The retired IDs are saved with the other state.
Still open: a banner with a constant time.

## Listings of several streams

A listing retried only the streams that had changed, so it mixed moments. An archive that reused the inode of another stream's deleted file
was dropped as a hard link, and a file that moved to an `olddir` between two observations was in neither.

| Option | Verdict |
| --- | --- |
| Retry until two whole discoveries agree | Not built: one directory that changes all the time would make every stream a gap |
| **A hard link must start alike too; a stream without a live file is observed again with each of its name** | Chosen |

With 10 streams that rotate and are compressed every 4 ms, 74 of 1,211 listings lacked a file before, and 0 of 1,084 after. With 2 streams
and an `olddir`, 0 of 30,010 do. The retry rules do no I/O themselves, so a seeded test runs writers between any two of their steps.

The first version completed 12 listings in 3 s under that load instead of 400. The wrong guess was the new name patterns, and caching
parsed names changed nothing. It stayed, as it spares a new walk its regular expressions. The cause was a cache of fingerprints by inode
across streams: a reused inode of equal size looked like an append in progress, which is awaited for 250 ms.

## Hung mounts

| Option | Verdict |
| --- | --- |
| A catalog and a thread for each source | Not built: one source can span mounts, and "the first source wins" and symlinks cross sources |
| Abandon a listing that makes no progress | Not built: a saturated host or a slow disk looks the same, and must not lose files |
| **Probe each remote mount with `statfs` on a thread before entering it** | Chosen. Local files cost one `poll` of the mount table before and after |

A mount can still hang between the probe and the listing. The listing works on a copy of the state, so a thread that waits for it probes
again and takes over. Listing 1, 200 and 5,000 files went from 7 µs, 435 µs and 44 ms to 12 µs, 438 µs and 34 ms, in one run each on a busy machine.

**Files that are created together.** Two instances that start at once write equal first lines, and a copied tree of their logs gets one creation time. A tree that held a manual copy gives the same bytes and times, so it counts twice (A2).
