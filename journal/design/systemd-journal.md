# systemd's journal as a source

A host without rsyslog has its services' output only in journald's binary files. The index, event IDs, followers and resumption all count bytes of text that only grows,
while a journal file changes everywhere, often with the same size and modification time.

## Where the decoder goes

The options were weighed on paper, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| A crate | Those that exist are GPL or LGPL, or expose no offsets and skip crashed files |
| A second kind of `Generation` with a lister of its own | Needs its own copies, access groups, relocation after a rename, and deleted gaps |
| One more compression format | Lazy, so a first listing decodes nothing. But some 40 branches take a compressed file for finished and costly to seek in, and an active journal is neither |
| A trait below `LogFile`, which replaces the stamp and the bytes | Built, as `BinaryLog`. Fingerprints, identity and cursors see a plain file whose size is the text's length and whose modification time is that of the last entry |

`storage` got three edits: losses become gaps, a binary log needs no recheck for edits, and a join across a rotation moves no other event. It needed no trait of its own.
The cost is that a listing must know the text's length, so the first one decodes every file: 0.8 s for 470 MB on an idle core. The table of a finished file is then kept
in the index directory (45 KB for 80 MB). A time budget with a gap for the rest was not built, since a node that reports progress is awaited and then answers completely.

## The decoder

- **Entry arrays, not a walk over the objects.** A walk ends at the first damaged object. The arrays lead past it, agree with `journalctl` on what is an entry, and give the offset of entry n in one read.
- **A checkpoint for every 16 entries** is then only an offset in the text: 0.5 MB for a million entries.
- **Each value is checked against its hash.** A power loss leaves zeros inside intact objects, which would otherwise be returned as values. The entry's `xor_hash` would check the items too,
  but it would not match if journald removes a duplicate item after computing it.
- **Shared values are cached as finished JSON members,** by their offset. Only the two or three new values of an entry are hashed and escaped.
- A million entries take 0.61 s of user and 0.16 s of system time, against 7.4 s for `journalctl -o export`. Copying 470 MB in and 941 MB out, with SipHash, would take about 0.25 s by estimate. The rest was left, because
  indexing the same entries takes 8 s. Caching the hex digits of the two IDs removed a function with 3% of the profile; that gain was not measured by itself.

## Events

The parser recognises an entry by its first three keys, so a client and a saved result need no setting. It rewrites an event with byte arrays or several entries into one JSON object, and
parses that like any shipper's record. Plain files pay 0.1% (JSON), 0.3% (logfmt) and 0.3% (Java text) more instructions in the parser, by cachegrind on 600 KB of each.

- The first rule for the level of stdout took only a text header's. It differed from the level of the same line in a file on 25 example lines. The message is now parsed again as a file's line if the
  priority is the default and nothing has outranked it. The example lines now agree, apart from those with a syslog header or a container's envelope, which the test leaves out.
- A container has two streams, and only a failure looks past the other. A journal has hundreds, so any line looks past 16 entries, and a failure past 1,024. One limit of 1,024 would make each read withhold 1 MB.
- A word in a byte array is in no byte of the line. Such an event is not *verbatim*, or the index's prefilter would drop it.
- Interleaved events across a rotation showed [an older bug](../bugs/bug-line-after-a-moved-continuation.md).

## Rate limiting

journald reports dropped messages with the unit's next accepted one, which can be hours later, and names no start. A fixed 30 s would be a guess. The drops follow the last accepted
message of that unit and range of priorities, which the entry after the report identifies. That message can be in the previous file or in a user's, so each table keeps the last time of each pool and
its last 256 pauses after a burst. Without such evidence, the gap starts at the boot. The reason is `unreadable`, which clients of 0.3.0 know.

## Tests

- journald needs no PID namespace, and must not have one: it could not see the writer, and so would know no unit and limit no rate. A file that is bound over `/proc/PID/cgroup` in its mount namespace names the unit.
- With `/run` on a disk, journald does not delete its runtime file after a flush, and goes on writing to it. That first looked like lost entries. It is the state that the `ambiguous` gap of a flush covers.
- Debian's 252 writes only zstd. The samples in xz and lz4 were written by 254, whose journald also passed the live tests with each of the two.
- The fuzzer ran 200,000 inputs without a failure. At 80 to 140 a second on a saturated machine, that is little.
