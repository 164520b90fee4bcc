# Copies and equal runs: one decision table

## Problem

Two files of which one starts the other are a copy, or two runs with equal output. 0.3.0 decided that with regular expressions
for timestamps, thresholds at 1 KiB and 64 KiB, and words in directory names. Each of about 30 fixes had added a guess, and nine bugs
were open. Four more let a file leave its access group.

To measure it, `crates/logfiles/src/histories` runs random histories on real files against the real catalog: 11 rotators, two
instances, six kinds of content, listings between system calls, outages and a late installation. Only the clock is simulated, since no
system call sets a birth time. It was written first, and run on the rules of 0.3.0. A history counts if any of its listings has the outcome.

| 20 seeds | Histories | 0.3.0: wrong count | wrong ID | leak | flagged | Table: wrong count | wrong ID | leak | flagged |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ordinary, dated | 1,260 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Not all dated, other rotators | 2,100 | 914 | 562 | 117 | 0 | 0 | 0 | 0 | 4 |
| The same, `copytruncate`, agent running | 100 | 44 | 40 | 17 | 0 | 0 | 0 | 0 | 9 |
| The same, outages or a late start | 200 | 96 | 88 | 34 | 0 | 0 | 0 | 0 | 60 |
| The same, `copy` | 300 | 131 | 5 | 80 | 0 | 0 | 0 | 0 | 179 |
| `olddir` elsewhere beside an equal log, dated | 300 | 34 | 0 | 1 | 0 | 0 | 0 | 0 | 25 |
| The same, not all dated | 1,500 | 884 | 670 | 717 | 0 | 0 | 0 | 0 | 524 |
| One manual operation, dated | 840 | 120 | 40 | 120 | 0 | 0 | 0 | 0 | 102 |
| The same, not all dated | 4,200 | 2,246 | 1,237 | 829 | 82 | 275 | 134 | 0 | 1,552 |

The histories provoke equal content, so these are no rates of real hosts. The two runs used other random draws, and the table was
tuned on these seeds.
On 80 new seeds (43,200 histories), no ordinary one was wrong, and 8 others had an outcome that no assumption allowed; see the wrong guesses. After those fixes, 60 more
seeds (32,400) gave no wrong ordinary one, and 2 others. One was a dated copy that lost its flag, which is fixed. The other is a wrong ID of undated text after an outage, with
`copytruncate` into an `olddir` elsewhere beside an equal log: the live file had its old bytes again and more (A1). One of the 8 remains too: two instances with byte-identical dated files and such an `olddir` (A3).

## Options

| Option | Verdict |
| --- | --- |
| Identify a file by its first bytes, as log shippers do | Merges equal outputs, silently |
| inotify | `>`, `>>`, `touch -m` and `dd conv=notrunc` give equal events |
| A private mapping, whose dirty page a truncation discards | Would decide `job > job.log` for a running agent, but pins the file and its mount |
| Flag every pair that no timestamp decides | Each cron job with constant output would be `partial` |
| **One table on birth times and the source's parser, with a third verdict** | Chosen. docs/reference/files.md has it |

A file's key is its inode and birth time: on ext4, 2,000 recreations all reused the inode, and none the birth time.

The table was designed on a model in Python. These rows differ from that, each for a failure of the port or of the real logrotate:

| Change | Failure without it |
| --- | --- |
| An `olddir` elsewhere belongs to the stream whose file the agent saw move there. Until then row 5 needs more evidence | Another instance's equal output was dropped. The cost is a flag between the first copy and its truncation, the 9 of 100 above |
| Only rotations of the candidate's own stream prove a truncation | 65 of 150 histories with `copy` and a contested `olddir` were wrong |
| Row 8 flags an exact modification time, slow text that is written at once, and a new `NAME.log.gz` | Manual copies counted twice. Applied to any name, the first two flagged 1% of the ordinary histories, since instances write within one clock tick |
| Row 7 does not apply to a short text with only old dates, in files that look like runs | A banner with two dates was dropped, which 0.3.0 had right |
| Row 6 needs a birth before the last shared event if the files are related | A copy within 2 s of the first event counted twice |
| A plain rotation that was begun after the live file's last write is ambiguous within the 2 s | `cp` of a new log counted twice. The cost is a rare flag under `renamecopy` |
| A copy that outgrows its source is decided again | It hid the live file |
| An editor's backup needs a name that is no number, or a later clock tick | `mv job.log job.log.1` and a prompt run would be flagged |

## Why four assumptions remain

In each, an ordinary and a rare history leave equal bytes, names, inodes and times, so a flag for one is a flag for both.

| | Ordinary | Rare | Who would be flagged |
| --- | --- | --- | --- |
| A1 | `>>` | `>` with the old text and more, or an edit and an append. Size, blocks, birth, change and modification times and inotify's events are equal | Every growing log. Reading all of it again before each query is the check that edits-in-place.md bounds at 64 MiB |
| A1 | `copytruncate` and `compress` while the agent is down | `rm`, an equal run, and its rotation | Every undated log after an outage |
| A2 | A second job writes its output at once, or a rotator puts a run under the next name | `cp` to that name. It creates and writes a file exactly as they do | Every pair of instances with one error message, and every job with constant output |
| A3 | logrotate's `copy`, or a restored archive | A job prints one long dated table twice | Every dated log under `copy` |
| A2 | Two instances have so far written only a banner with the date of their release | `cp` of a log with one old plain line without a level | Every new file of such a program |
| A3 | `copy` or an unfinished `copytruncate` into an `olddir` elsewhere, at a first installation | An instance without a live file has written another's dated bytes, after their first event | Every dated log with such an `olddir` |
| A4 | `job > job.log` with the same output | `touch -m`. Both set the change time to the new modification time, and nothing else | Every such cron job |

`tests/files/assumptions.rs` builds both histories of each assumption, and applies its setting. A4 has none. That showed that `overwrites` did not decide the second A1 row:
it now keeps a rotation with another modification time from continuing a generation after an outage.

The 275 wrong counts above are all A2, after `cp` or `sed -i.DATE`. Of the wrong IDs, 65 are A1 and A4, and the others A2.

## Times that the parser does not read

0.3.0 merged copies by its own patterns for times, so the table, which asks the parser, counted 8 test inputs twice that had counted once.

| Option | Result |
| --- | --- |
| Merge on any number that may be a time | Drops another instance's `cannot load account 1431830529` |
| Flag on any such number | Flags each pair of instances with `cannot map 1610612736 bytes` |
| Flag on any single parsed timestamp | Flags a banner that starts with `Build: DATE` |
| The same, unless a label precedes it | Flagged nearly every ordinary history whose banner starts with a date |
| **Flag a number in a field of its own, any time within the file's lifetime, and one old record with a level or in JSON** | Chosen. All 8 inputs are flagged, and no ordinary history |

## Many logs with one banner

A first listing gave up on files whose first KiB over 32 streams share, because comparing each pair was quadratic, and so missed a copy among them. Such files are now sorted by the chained
hashes of their lines, which finds a file's prefixes and extensions by binary search. Hashes of 256-byte blocks, as before, cannot separate logs with only a few lines after the banner.

A first listing of 5,000 files with one 2 KB banner now takes 273, 260 and 219 ms, against 198, 170 and 180 (development profile, loaded machine, alternating). With one constant line, both take about 300 ms.

## Access groups

The old rules read directory names and dates to decide whether a file may be another group's, and leaked where they guessed no. Now any
overlap with earlier content, and any name that a source above could select, adds the group. It is stored, so it outlasts the source. An
operator lifts it by stating a `group`, except where the verdict is ambiguous. Dropping the group when two files diverge was rejected: a copy
that is appended to would leak. The cost is that an ungrouped log which is first seen with only the banner of a grouped one needs both groups
until it is rotated away.

## Wrong guesses

- **A copy has its source's time or the time of the copy, so any other time shows another run.** True for plain files only. A compressed
  `copytruncate` has the time of the copy, preserved, and 99 of 300 histories with it or `renamecopy` lost their IDs.
- **`app.log.tmp` is `app.log` but for compression.** The name parser strips `.tmp` as a compressor's suffix, so a new live file with the banner was
  dropped during `renamecopy`.
- **Groups belong to a generation.** A copy that took over the ID of a deleted equal file lost the group that it had needed: 2 leaks in 20,160 histories on
  new seeds. A file now carries them to its next generation.
- **Any rotation that was begun within 2 s and is no prefix of the live file proves a later truncation.** An older one does not. After two quick `copytruncate` runs, the unfinished copy
  passed for an earlier run and was flagged: seed 173 of the rotation model failed in 2 of 4 runs, and in 0 of 14 after the fix.
- **Eight attempts outlast a rotation.** Comparisons now run after the whole observation, so a renamed file repeats the listing. On a loaded machine the
  concurrent test then showed a copy twice. The listing now repeats for 2 s, and a pair that stays unread is flagged and compared again.

## Cost

5,000 files, development profile, on a loaded machine, two runs each:

| Listing | 0.3.0 | Table |
| --- | --- | --- |
| Unchanged dated files, p50 | 35, 36 ms | 29, 30 ms |
| Unchanged files with one 2 KB banner, p50 | 53, 54 ms | 44, 44 ms |
| First after a restart, 2,000 equal rotations | 2.2, 2.3 s | 27, 28 ms |
| First without state, dated | 387, 477 ms | 305, 315 ms |
| First without state, 2,000 equal rotations | 2.1, 2.1 s | 2.5, 2.6 s |

The first listing without state was quadratic in files with one start: 1.8 s against 0.9 s with the banner, and 0.3 s with one constant line. Beyond 32 streams
a file now has few candidates. In one more run, that gave 0.33 s against 0.28 s, and 0.74 s against 0.15 s with 32 equal candidates, which have since become 8.
The code did not shrink: about 2,500 lines went, and 3,000 came.
