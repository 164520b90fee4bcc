# The layout of the index

Times are from one thread on one node of the generator's fleet (1.6-1.9 GB, 6.4-7.0 million events, in tmpfs), through
the store's interface. The machine ran at a load of 100 to 190 on 32 cores, so the same query varied by up to 2x
between runs. Sizes and read counts are exact.

## The problem

The prototype had one index per 64 MB, with per-segment Bloom filters, to be merged into hour and day files. Three needs
did not fit it: nodes with hundreds of small streams, live files whose tail must be indexed every second, and merging
directories without holding a day's 64-bit fingerprints.

## Decisions

**Segments belong to the node, not to a file.** One segment covers ranges of any number of generations and has one shape
table and one trace directory. With 500 streams (265 MB), the index was 2 files, and the flagship's count and tuples took
4.9 ms, of which 2.2 ms was listing the files. An idle store with those streams used 0.17% of a core.

**The unit is a 1 MB block, and directories point to blocks.** The prototype's directory named a segment, whose 640 KB
dictionary then had to be read. A block has its own fingerprints, so one trace costs 6 reads and 11 KB: 0.03-0.05 ms.
The price is a trace that straddles two blocks being stored twice.

**Directories keep 30 bits of a hash, whatever the segment's size.** A directory sized to its content needs more bits
after a merge, and so the original hashes. With a fixed width, the size per entry stays about 22 bits (0.94 bytes per
event) and a merge streams key ranges. Words use the same structure instead of two levels of Bloom filters: a word that is
absent costs one page of the directory and no log bytes. This was chosen by arithmetic (1% false positives on 1,600 blocks
would read 16 MB), and Bloom filters were not built.

**No day files.** Segments stop at about 2 GB of log. That bounds the memory of a merge and of a query's plan, and a
deleted hour frees its index without a rewrite. The cost is about 130 directory reads for one trace over 7 days instead of 7.
Measured cold on 252 GB: 121 reads and 9 ms. We overlooked that a pattern query looks up 100 traces: the 7-day flagship made
14,523 reads. It took 0.9-1.0 s on that disk, but would take about 5 s at 3,000 IOPS. An extra directory per day would add
about 0.15% of the log and pass the 4% limit, so the remedy is a further merge. [cold-windows.md](cold-windows.md) has it.

**Directory pages of 512 to 1,024 entries.** Decoding pages was 3% of the flagship's profile. Pages a quarter or half that
size gave no measurable gain for 100 traces (2.44, 2.34 and 2.35 ms against 2.44, 2.60 and 2.04, alternating), and need more
memory, so they were not kept.

**No in-memory segment.** Each second's new bytes become a small file, without fsync, and eight of those are replaced by
parsing their range again. Queries and rounds share it like any segment, and there is one code path. A live file at
408 KB/s cost 0.72 s of CPU in 120 s (0.6%), with 11 MB resident, 200 KB of lag and 14 segments. The flagship's count and
tuples over them took 0.24 ms.

**A file's last event is an extent of its own.** It is valid only while the file's length is unchanged and the next
generation does not continue it. The first version also accepted a compressed file of unknown length, and the rotation
model test showed lines lost that were appended just before compression.

## Rare rows: a wrong first guess

The first version stored a rare shape's rows inside its postings, as varints. The retry message is split into many
shapes by its other fields, so each block had a run of a few rows per shape, which had to be sorted back into file order,
and a count had to read all the rows.

| 53,706 retries | Count | Bytes for the count | Tuples |
| --- | --- | --- | --- |
| Rows in each shape's postings, varints | 0.85 ms | 867 KB | 5.6 ms |
| One list per message, in file order, fixed-width columns | 0.16 ms | 27 KB | 1.3 ms |

Branch-free varint decoding was in the first row, and was removed with the varints. Its own gain was not measured.

## One section per column

With one checksum per block, every query read and decoded all of it. Giving each column a section, decoding only the
needed ones, and selecting rows without branches (one change, not measured apart) took 2.2 million tuples of a broad step
from 160 ms to 72 ms, and a scan's index bytes from 42 MB to 4 MB. Later runs of the same step took 37-63 ms.

## Where the bytes go

Bytes per event, when numeric columns could take half of the optional budget (now three quarters):

| Service | Numbers | Starts | Shapes | Times | Traces | Trace directory | Word directory | Lists |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| payment | 1.22 | 0.40 | 0.49 | 1.54 | 3.64 | 0.94 | 0.81 | 0.20 |
| gateway | 0.96 | 0.28 | 0.29 | 1.49 | 3.73 | 0.95 | 0.53 | 0.05 |
| checkout | 1.37 | 0.30 | 0.53 | 1.50 | 3.72 | 0.95 | 1.44 | 0.07 |
| inventory | 1.15 | 0.40 | 0.66 | 1.52 | 3.14 | 0.94 | 0.65 | 0.75 |
| one line per trace | 0.00 | 0.06 | 0.32 | 1.54 | 8.30 | 2.60 | 0.00 | 0.19 |

Fingerprints are half of the index. With one line per trace they alone are 4.9% of the log, and they are kept: without
them every step of a pattern would scan.

## Outliers in packed columns

The index was 3.7% of plain JSON logs and 4.1% over 7 days of gzip files. A group of 128 values was as wide as its largest, which is nearly always a slow
request or a late event. A simulation on 12 MB of the checkout service gave these bits per event, without group headers:

| Column | Plain | Exceptions in whole bytes | Exceptions bit-packed | A bitmap of exceptions | Entropy |
| --- | --- | --- | --- | --- | --- |
| Trace distance | 9.06 | 6.09 | 5.99 | 5.45 | 3.82 |
| Time | 12.25 | 11.64 | 11.40 | 11.54 | 10.78 |
| `duration_ms` | 3.84 | 2.19 | 2.17 | 2.40 | 2.01 |
| `tenant` | 6.51 | 6.50 | 6.47 | 5.85 | 4.97 |

Whole bytes were built: they need the fewest steps to decode, and groups stay independent. The values after the last full group became a short group, where
they had been varints. I expected 3.4% for checkout and got 3.53%, from 3.69%: the simulation left out the headers, and the encoder stops at about a fifth of a
group's values as exceptions. Encoding takes 66 instructions a line instead of 28. In one run over 700,000 rows, decoding took 0.28 ns a row
instead of 0.30 for trace distances, and 0.36 instead of 0.30 for times.

| Service | Numbers | Starts | Shapes | Times | Traces | Trace directory | Word directory | Lists | Share of the log |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| checkout | 1.17 | 0.28 | 0.53 | 1.46 | 3.56 | 0.97 | 1.46 | 0.07 | 3.53% |
| gateway | 0.74 | 0.28 | 0.28 | 1.44 | 3.58 | 0.96 | 0.54 | 0.05 | 3.33% |
| payment | 1.13 | 0.40 | 0.42 | 1.46 | 3.47 | 0.95 | 0.81 | 0.20 | 3.91% |
| inventory | 1.73 | 0.40 | 0.90 | 0.26 | 3.08 | 0.96 | 0.63 | 0.06 | 3.59% |

Three hours of the 7-day benchmark's mix, which is gzip with 247 bytes a line, went from 4.13% to 3.94%.

What is left is mostly random bits. Three further savings were rejected because each costs answers or query time: 56-bit fingerprints (an 8% chance of a
collision among 108 million IDs), shorter word keys (false blocks of 1 MB), and no directory entries for numbers that have a column (a search for one order
number would read every block's column). Sorting choices by frequency would save 0.2 bits.
