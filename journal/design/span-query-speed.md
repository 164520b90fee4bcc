# The speed of queries that read outlines

**Problem.** On 128 one-core machines with a full-size hour each, `{service:checkout} > {service:payment level:warn}` took 14 to 18 s for 84,000 candidates, against a target of 3 s.
No machine was busy: a payment host computed for 4.8 s, a quarter of it in the disk's driver.

## Cold scattered reads

A payment host has 242,000 lines of the candidates in 110,000 separate ranges, and its log is not in the page cache. Each range was one synchronous read.
A C program read the ranges of the log's first 700 MB from a virtual disk with ext4, twice:

| Reads | Requests | MB | Seconds | CPU seconds |
| --- | --- | --- | --- | --- |
| One at a time | 36,811 | 215 | 1.83, 2.21 | 0.68, 0.79 |
| `POSIX_FADV_WILLNEED` for each range of a megabyte, then the reads (chosen) | 36,811 | 215 | 0.28, 0.37 | 0.13, 0.18 |
| `RWF_NOWAIT` with `RWF_DONTCACHE` as the prefetch, which needs Linux 6.14 | 36,811 | 215 | 0.26, 0.32 | 0.17, 0.23 |
| Gaps of up to 16 KiB read too | 13,660 | 331 | 0.30, 0.35 | 0.13, 0.20 |
| Everything, a megabyte at a time | 692 | 651 | 0.53, 0.54 | 0.16, 0.16 |
| The chosen one, a megabyte ahead | 36,811 | 215 | 0.27, 0.30 | 0.13, 0.17 |
