# Backfill speed, memory and order

**Problem.** A backfill should do 400 MB/s per core (250 for gzip) within 256 MB. With 32 threads it took over 500 MB. A long file
was indexed oldest first, and a query's first scan of it used one thread.

[line-skeletons.md](line-skeletons.md) has the later change of design.

## Method

A 32-core VM at a load average of 40 to 125, without hardware counters. One binary on one input gave 217 to 368 MB/s in 25 runs, so
steps were judged by instructions per line under callgrind (32 MB of log, one segment, no merge), or by a function's share of a
`perf` profile. Builds had no LTO and one codegen unit. Rates are CPU time of a one-thread backfill from tmpfs, merges included.

Two traps cost time. With LTO off and 16 codegen units, even `memchr`'s intrinsics were calls, which distorts a profile. And polling
the status parses the end of each unindexed file, which for two steps looked like a slower parser.

## Steps

| Step | Its own gain |
| --- | --- |
| The parser gives each name an ID, so the collector finds a field by index; cache entries of one cache line; a summary of IDs that is updated only when their form changes | JSON 8,256 to 7,045 instructions a line, together with the next row, which does little for JSON |
| Words are classified 16 bytes at a time, masking jumps from digit to digit, and a short word is folded and hashed in a register | Masking of text lines 2,690 to 1,380 instructions; 5 KB lines 278,000 to 178,000 in all |
| The loop over fields switches on the role first | About 300 of 1,930 instructions of the row's collection |
| The framer keeps the envelope apart from the line, instead of copying both for each line | Framing 9.0% to 6.0% of the time, for few instructions; store forwarding is the guess |
| AVX2 for packing columns, since SSE2 has no 64-bit comparison | 2.6% to under 1.2% of the time |
| Unescaping copies 32 bytes at a time and handles `\"` first | 1,345 to 972 instructions per Docker line |
| No `memcmp` of empty templates; no trial of a detail that cannot fit; a higher memory estimate for values (measured together) | Random prose 12 to 24 MB/s; random keys and values 25 to 38 |

An empty `Vec` has a dangling pointer, and glibc's AVX-512 `memcmp` seems to issue a masked load from it, which is very slow for an
unmapped page. That was 37% of the build for random keys, and 6% afterwards. Instruction counts do not show it.

All steps together, as the median and range of five alternating runs (three for the first row), in MB/s per core:

| Input | Before | After | Index, before and after |
| --- | --- | --- | --- |
| JSON, 1.6 GB | 220 (219-254) | 299 (273-404) | 3.51% |
| JSON, 200 MB | 226 (205-268) | 233 (232-362) | 3.70% |
| logfmt | 191 (183-266) | 235 (209-337) | 3.70% |
| Text | 110 (110-118) | 135 (118-160) | 3.83% |
| Text with 4,096 templates | 117 (103-121) | 135 (109-149) | 4.69% |
| 150-byte lines | 141 (116-157) | 167 (131-201) | 6.83% |
| 5 KB lines | 127 (126-165) | 207 (200-212) | 1.55% |
| JSON in gzip, by content | 173 (160-180) | 214 (198-258) | 3.77% |

JSON went from 8,256 to 6,624 instructions a line, and text from 12,580 to 10,291. On this loaded machine only single runs reached
the targets. Small samples of real logs are slower: about 130 MB/s for Kafka and for Java services in Docker, 55 for OpenStack and
29 for access logs, whose lines have about twenty variable words.

## What failed

- Applying the mappings without branches, since `perf` blamed the branch: 233 more instructions a line, and 6.3% of the time instead of 5.1%.
- Hashing a row's shape while its templates are looked up: 343 instructions instead of 308, and the same time.
- AVX2 and BMI2 versions of the two loops over fields: 1.2% fewer instructions, which is not worth the code.
- I expected name IDs to halve the collector's loop. Most of it is bounds checks, spills and counters, about 150 instructions a field.

What is left for JSON is flat: the parser's loop over pairs 19%, the collector's 16%, and no other function above 7%. For text, finding the
header takes a fifth of the instructions, on no single line more than 120.

## Memory

Peak RSS of an agent that is allowed 32 threads:

| Input | 32 builds at once | 8 | 6, and values counted three times instead of twice |
| --- | --- | --- | --- |
| 5 GB of JSON | 521 MB | 203 MB | 162 MB |
| Random prose | | 376 MB | 169 MB |
| Random keys and values | | 237 MB | 156 MB |
| Mixed generated files | | 196 MB (four) | 203 MB (six) |

Four seconds later it was 27 to 34 MB. Smaller builds would allow more threads, but they choose worse templates. Merges run between
builds on one thread, and six threads took 6.6 s for 17.3 s of CPU time.

## Live indexing

Over 75 s at 425 KB/s of JSON, the indexer took 0.73% of a core before and 0.55% after (0.76% while being profiled), and the agent 23 MB.
Text with 4,096 templates took 1.1% at 364 KB/s. Each byte is parsed three times, for segments of 0.5, 4 and 30 MB. Skipping the
second parse was not tried: where the third does not fit in memory, the index would keep the templates of one-second builds.

## Starting inside a file

Parallel slices guess their first frame and are discarded if the previous slice ends elsewhere. Neither indexing from the end nor a parallel scan
can wait for such a check. I planned to parse one maximal frame ahead of the position, but that is 16 MB.

Instead, a sample of 128 KiB counts only if its last two events have their own timestamps, they and the next line could continue no frame,
and no timestamp had several readings. Container logs never pass, because any record may be the rest of a split line. The known exception is a
traceback of over 128 KiB in which every line has a full header: it could become several events.

The first count over 1.6 GB without an index, on 8 threads, went from 1,819-2,586 ms to 301-321 ms, and reads 1.6% more.
