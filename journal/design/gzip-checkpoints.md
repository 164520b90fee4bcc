# gzip checkpoints, and the page cache

## Problem

Most of a week's logs are gzip. A timeline needs a few lines from the middle of an archive, and a regex search needs all cores on
one file. Both need to start inflating at a block boundary, which takes the bit offset and the preceding 32 KiB. Raw windows at 1 MiB
spacing would be 3.1% of the content, as much as the whole index.

## Options

One full-size hour of generated JSON: 1.87 GB, 249 MB after GNU gzip. Three alternating runs of the `measure` example, with the
machine's load average above 100.

| Spacing | Window, then zstd | Size | Recording | Fetch p50 | Scan, 8 threads |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | Whole | 8.8 MB (0.47%) | 2.3-2.7 s | 0.47-0.61 ms | 269-296 ms |
| **1 MiB** | **Referenced bytes** | **4.4 MB (0.23%)** | **2.7-3.0 s** | **0.56-0.64 ms** | **283-445 ms** |
| 256 KiB | Referenced bytes | 17.5 MB (0.94%) | 3.7-4.2 s | 0.21-0.24 ms | 266-298 ms |
| 4 MiB | Referenced bytes | 1.1 MB (0.06%) | 2.6-2.7 s | 2 ms | 293-335 ms |

`rg -z` took 11.5 s on a lightly loaded machine and 13.8-15.0 s in this run; it pipes one `gzip` process.

A quarter of the index budget is too much for 0.35 ms, and 4 MiB would make a 100-line timeline cost 200 ms of CPU. Zeroing
the unreferenced bytes halves the size for about 15% of one pass per file.

The referenced bytes are found by inflating the next 32 KiB with marker windows. A prototype needed three runs. Two suffice: an index has
15 bits, which leaves one bit of the second marker to differ from the first in every position.

The table has one fixed-size slot per MiB of content, so a fetch reads two slots and one record, and nothing is kept in memory.
A sorted list would have needed a search over the file, or 7 MB of memory for a week.

## Denser checkpoints

On hourly archives, inflation was 62% of the flagship query's CPU time, so the 0.35 ms mattered after all. The checkpoints may take 0.5% of the
content, of an index of 6.5%. Plain 256 KiB spacing takes 0.9% or more.

Nine logs after `gzip -6`: three of `insitu generate --variant realistic`, and six amplified from samples of real services, of 6 to 96 MB. Each cell has
the generated wide events (96 MB, the worst case), and then the range of the other eight. Times are CPU times from the `measure` example, which also checks
each fetch against a pass from the start. The machine's load average was near 200, so equal runs differ by up to 30%. Sizes and bytes are exact.

| Option | Size, % of the content | Inflated per line, KB | Read per line, KB | Fetch, µs | Recording pass, ms (wide) |
| --- | --- | --- | --- | --- | --- |
| 1 MiB, zeroed window, reads of 128 KiB | 0.37; 0.15-0.33 | 523; 507-579 | 197; 126-197 | 1,233; 476-1,283 | 434 |
| 256 KiB, packed window, estimated reads | 1.18; 0.53-1.04 | 131 | 44; 20-42 | 565; 198-492 | 463 |
| With the first 16 KiB of the windows as dictionary, zstd level 3 | 0.86; 0.24-0.79 | 131 | 59; 23-57 | 577; 213-485 | 426 |
| The same at level 6 | 0.79; 0.23-0.70 | 131 | 59; 23-57 | 583; 210-499 | 524 |
| 32 KiB of them, level 9 | 0.76; 0.25-0.70 | 131 | 75; 24-73 | 540; 198-505 | 620 |
| A trained dictionary of 16 KiB, level 3 | 0.81; 0.23-0.75 | 131 | 59; 23-57 | 599; 208-526 | 562 |
| The same at level 9 | 0.74; 0.21-0.66 | 131 | 59; 23-57 | 505; 199-576 | 549 |
| Size budget, no dictionary | 0.49; 0.48-0.49 | 342; 148-298 | 103; 21-85 | 1,071; 248-857 | 449 |
| **Size budget, first 16 KiB, level 5** | **0.49; 0.23-0.49** | **241; 131-223** | **85; 23-75** | **775; 226-704** | **398** |
| Size budget, first 32 KiB, level 6 | 0.49; 0.23-0.50 | 236; 131-224 | 101; 23-91 | 757; 206-694 | 419 |
| Size budget, trained, level 6 | 0.49; 0.21-0.49 | 230; 131-212 | 84; 23-72 | 839; 225-677 | 531 |

A pass without checkpoints takes 240 to 330 ms. The reads include the dictionary, which is the same for each line of a file.

- **Packed windows.** Only the copied bytes are stored, in the order of their first use. A decoder of deflate symbols without output finds that order, when recording
  and when fetching. zlib-rs has no hook for it, and marker windows would add 64 KiB of inflation to each fetch. They are now its oracle in a test.
  Packing alone gains little: four times the checkpoints take 3.1 to 4.0 times the space. It is what makes a dictionary work.
- **The dictionary** is simply the first packed windows. Training takes up to 130 ms per file, and saves 3% to 19%, but loses on the smallest file. A dictionary is at most 1/256 of the archive.
- **The size budget.** The first guess was that packing and a dictionary would keep every log under 0.5%. Five of the nine stay above it, whatever the level.
  So the writer omits a checkpoint while the file is over its budget, but never more than three in a row. The budget became 1/210 after a short file ended just above 0.5%.
  Text that needs over 5 KB per checkpoint still exceeds it, as it did before.
- **Checkpoints lie at the first symbol** after each multiple of 256 KiB, since waiting for a block's start makes the distances uneven. A record has its block's header. That saves a read,
  which the block checksums had not covered.
- **Estimated reads.** Fixed reads of 32 KiB would take two or three requests for a wide event. The first read now has the length that the archive's ratio predicts, plus an eighth,
  in checksummed blocks of 8 KiB. A fetch takes one read of the archive, and five of the checkpoint file: footer, slots, record, dictionary and checksums. Nothing stays in memory.
- **Recording reads the archive once.** It had read 64 KiB again at each checkpoint, 1.3 to 1.9 times the archive in all. A scan's pages are not cached, so the disk saw that too.

The final code against the first row, alternately, three runs each on reserved cores:

| Log | Size, % | Fetch, µs | Read per line, KB | Recording pass, ms |
| --- | --- | --- | --- | --- |
| Generated wide events, 96 MB | 0.37 to 0.48 | 1,050-1,200 to 689-737 | 197 to 88 | 330-426 to 336-396 |
| Generated gateway, 53 MB | 0.24 to 0.47 | 913-1,008 to 469-500 | 178 to 62 | 146-185 to 166-198 |
| Generated access log, 38 MB | 0.30 to 0.47 | 923-1,011 to 516-620 | 190 to 76 | 110-136 to 122-143 |
| Orders API, 54 MB | 0.33 to 0.47 | 1,027-1,153 to 575-607 | 197 to 77 | 168-212 to 185-201 |
| Access log, 30 MB | 0.31 to 0.48 | 780-808 to 447-482 | 168 to 63 | 67-87 to 79-81 |
| Kafka, 15 MB | 0.21 to 0.47 | 575-674 to 262-302 | 138 to 32 | 24-34 to 31 |
| Product catalog, 20 MB | 0.15 to 0.23 | 383-439 to 184-194 | 131 to 24 | 29-31 to 33-44 |
| Seat service, 18 MB | 0.16 to 0.47 | 370-421 to 190-278 | 129 to 26 | 23-35 to 30-40 |
| Postgres, 6 MB | 0.17 to 0.42 | 486-515 to 216-248 | 126 to 23 | 10-15 to 13-19 |

The floor of a fetch is its inflation. For wide events that is 245 KB at the 370 MB/s of a pass, or 660 µs, so only more space would make it faster: 0.8% gives about 580 µs on the loaded machine, against 775.

The state names the format of its checkpoints. After an upgrade they count as absent at once, so the indexer records them in its pass, and no query finds out by decoding from the start on each thread.

## Page cache

A scan of a cold 1 GB plain file on 8 threads (ext4, Linux 7.3), then 1,000 fetches; three runs. The warm column is six runs each.

| Read | Cold scan | Cached afterwards | Warm scan |
| --- | --- | --- | --- |
| `pread` | 450-690 ms | 954 MB | 28-49 ms |
| `RWF_DONTCACHE` | 468-540 ms | 53-57 MB | 26-44 ms |
| `RWF_NOWAIT`, and `POSIX_FADV_DONTNEED` after a miss | 613-707 ms | 43-45 MB | 37-50 ms |

`RWF_DONTCACHE` is free, so it is the default after a descriptor's first MiB. The third row is the fallback for older kernels,
which most servers have. It turns readahead off, because pages from readahead look like the application's.

The first warm comparison showed both new variants four times slower (115-154 ms). It had filled the cache on top of the pages that
the random fetches left. With the file evicted and read in whole before each variant, the difference was gone. The cause was not
pursued; small folios are the guess.
