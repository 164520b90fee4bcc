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
