# The flagship's latency

The first pass, from a CPU profile, hardly moved it. [The second](#second-pass-the-critical-path), from a timeline of one query, took it from 18 ms to 11.

## First pass: the profile

**Problem.** On 8 agents that share 8 cores, the flagship took 18 to 20 ms against a target of 11 ms, and a trace by ID 2.3 ms against
1.1 ms. One trace of 500,000 events could take an agent past 256 MB. The memory case is fixed; the latency hardly moved.

**Method.** `insitu-bench classes --only flagship,trace --no-reference` on 8 nodes with one full-size hour each, pinned to 8 cores of a
shared 32-core VM at a load average of 13 to 30. The variants ran in turn, and a figure is the median of the runs' medians. Runs of one
binary ranged from 17 to 36 ms, so a difference below about 1.5 ms is not established. Profiles are from `perf record -e cpu-clock`.

### Where the time goes

The profile is flat. In ms of CPU per flagship on all agents together, from runs that took 76 ms in all under the profiler:

| Work | ms |
| --- | --- |
| `pread` of 11 MB of index and 1.4 MB of log, in the kernel | 7.0 |
| Waking and switching the network threads, in the kernel | 5.5 |
| Decoding the traces, starts, times and shapes of blocks | 4.5 |
| Decoding trace directory pages | 2.9 |
| `memmove` on the network threads | 2.8 |
| The join, on the coordinator | 2.3 |

A trace by ID takes 5.4 ms of CPU on all agents. The network threads have 3.7 ms of that, with at least 1.2 ms in system calls and 0.5 ms
in the 8 signature checks. Reading the index and the logs is a small part of the rest, so only fewer messages or thread switches would help.

### Changes, each by itself

| Change | Result | Kept |
| --- | --- | --- |
| Estimate a fetched block at 120 µs instead of 30, so that a page of traces gets a second thread | 21.1 to 18.6 ms in 7 runs, and 22.3 to 20.9 ms in 11. CPU 56 to 55 ms, and 59 to 62 ms | Yes |
| Permute a timeline in place, size each trace's vector exactly, copy the shorter list in a merge, and box the lines of a sample | Latency 21.4 to 21.1 ms, and 22.2 to 22.3 ms: no change. Memory: below | Yes |
| 200 lines per message to the client instead of 500 | 21.1 to 21.4 ms, and 22.3 to 21.3 ms. With the first change, 22.0 ms | No |
| Keep one zstd context per thread, and decompress into the message | With compression forced on loopback, zstd took 4.9, 4.4 and 5.1 ms of CPU, against 4.5, 4.8 and 5.1 ms with new contexts. Not measured with hundreds of nodes | No |
| No closures in the `multiversion` column decoders | Nothing in a release build: see the wrong guess below | Yes |

At a load average of about 10, in 11 runs each, the kept changes together took the flagship from 16.2 to 15.7 ms and its CPU from 46 to
48 ms, and a trace by ID from 1.22 to 1.13 ms. So the second thread buys less than the table suggests. A build that also had the join on
several threads took 16.5 ms and 52 ms of CPU. In three alternating runs of `main-job`, that build took 19.6, 21.7 and 19.2 ms, and the
original 17.7, 21.5 and 21.2 ms.

Peak RSS of the worse of two agents on 32 cores, after `trace` and then `traces`, in MiB:

| One trace of | Before | After |
| --- | --- | --- |
| 500,000 events | 272, 228, 278, 266 | 187, 217, 181 |
| 200 lines of 1 MB | 155 | 179 |

The second row is one run each. An earlier run on 8 cores had 170 before the change, so that case was already within the limit.

### A wrong guess

The first profile had 5.7 ms in one `Map::fold`, and 1 ms more in a closure that it called for every decoded value. A closure inside a
`multiversion` function inherits AVX2, and an iterator adapter without that feature cannot inline it. This looked like the largest gain,
but the binary had been built without LTO to save time, and one with the release profile's thin LTO has no such call. The decoders now
pass named functions, so that they do not depend on that. Profile only with the release profile's own settings.

## Second pass: the critical path

**Method.** A flat profile says nothing about what is serial. So a temporary build wrote a timestamp and the core's number at 22 points in the client,
the coordinator and the leaves, and I read the merged timeline of the median query. Latencies are medians of 70 to 200 queries on an otherwise idle
32-core VM, with 8 agents on 8 cores. Even there, one binary's runs range from 9 to 13 ms, as the VM's host is more or less busy, so settings took turns
within one binary, and a figure is the mean of nine runs.

| Phase, in ms | Before | After | What changed |
| --- | --- | --- | --- |
| Client to coordinator to leaves | 0.7 | 0.7 | |
| Count, on a payment node | 2.6 | 1.4 | Tuples straight from stored keys ([index-layout.md](index-layout.md)) |
| Build the filter | 0.7 | 0.13 | [tuple-batches.md](tuple-batches.md) |
| Filter round | 1.0 | 0.75 | The same |
| Join | 2.6 | 0.95 | The same |
| Fetch, until the last reply | 3.5 to 5 | 3.3 | Below |
| Stitch, send, and decode at the client | 5 to 6 | 2.0 | Below |

The "before" column is partly from timelines on a loaded machine, so only its proportions hold.

| Change | Result | Kept |
| --- | --- | --- |
| Together: a line's text and strings in one allocation; a block's rows summed instead of decoded; directory pages in 8 runs; small timelines stitched on the network thread; a first window of 1 MiB for replies; ed25519-dalek | 16.6, 19.0, 17.9 ms became 14.4, 16.2, 15.8, and CPU 47, 52, 50 ms became 34, 37, 37 | Yes |
| In the profile: the packed line | The coordinator's network thread from 9.6 to 7.3 ms of CPU, and the client from 4.8 to 3.3, both under load | Yes |
| In the profile: directory runs | 2.2 ms of CPU to 0.5, for 1% of the directory's size | Yes |
| In the profile: summing rows | With bit masks over 32 rows, 4.5 ms of CPU under load, against about 6.5 for decoding. I had expected 2 | Yes |
| Group lines by trace as replies arrive, and send IDs as positions within the text | The pause between the last reply and the first write went from about 0.4 ms to between 0.2 and 0.35. A line is about 60 bytes shorter | Yes |
| A second thread for every fetch of a dozen blocks, against one from 38 blocks on | 15.7 to 14.2 ms, and 15.2 to 13.9 | Yes |
| `codegen-units = 1` | About 4% less CPU. A release build takes 125 s instead of 65 to 95 | Yes |
| Check a file once per 64 kB of scattered reads, not after each | Not timed alone. A payment node made 300 `fstat` calls, and a file that is being written takes reads instead | Yes |
| Each local agent's network thread on its own core | 13.9 to 13.0 ms, and after the other changes 11.5 to 10.95. The broad join: 109, 119, 126 against 115, 129, 122 | Yes |
| The query threads on that core too, always or only while idle | No further gain, and the broad join 126 to 138 ms | No |
| Threads by a fetch's directory entries, so that only the payment nodes take two; no skeletons for under 128 lines | 11.1 to 11.4 ms in 6 runs each | No |
| Two threads for a payment node's count | 11.2 against 10.95 ms | No |
| Two network threads, without their own cores | 11.7 against 11.5 ms | No |
| One scan thread; three | 12.3 ms; 10.9 | No |
| 125 or 500 lines per message instead of 256 | 11.3 and 10.9 ms | No |
| jemalloc: thread caches up to 256 kB; huge pages | 10.8 against 10.95 ms; 13.1 against 13.2. Both would cost idle memory | No |

Beside the peers, a query follows a pause in which other programs have emptied the caches, and takes about 40% longer than in a loop. Its timeline then has
threads that start 1 to 4 ms late, on another agent's core. So I tried the query threads on the agent's own core again, in that setting, on a busy machine. ClickHouse's
time over insitu's was 4.0, 4.0, 3.9 without; 3.7, 4.2, 4.1 with; 4.3, 4.3, 4.1 with the join's threads left free; and 4.0, 3.8, 4.0 with one fetch thread as well. That is
too little for a second thread pool. Keeping freed memory for 20 s instead of 1 s changed nothing: 3.7 and 4.1 against 3.8 and 4.0.

### What I had wrong

- I took the waits of 1 to 2 ms before a leaf's thread starts for the load on my machine. They are there on an idle one too: this kernel wakes a thread on
  a busy core while others are idle, so 8 agents often start on 3 cores. That only concerns agents that share a machine.
- I expected allocations to be the cost of a line. More of it was cache misses, since a line was decoded on one core, stitched on another and encoded on
  the first again. Stitching on several threads, which the first pass kept, was slower than not.
- My first timings of the block search came from an incremental build, where closures were not inlined. That is the first pass's mistake again.

### What is left

The fetch is bound by the CPU of all 8 cores: per node about 100 reads of the directory, 35 blocks of 30 kB, and up to 300 reads of the log. Then the coordinator
sends 0.7 MB through one TLS connection. Not built:

- Absolute offsets and times per 128 rows, so that a block is read in part. I estimate 0.3 ms, for 0.02% of the log's size.
- Joining the newest tuples first, and fetching while the rest is counted. At most the join's 0.95 ms.
- Fetching speculatively, beside the filter round. Up to 1.8 ms, but a second fetch whenever the guess is wrong, and lines of traces that may not qualify would cross the network.

A trace by ID takes 1.1 to 1.3 ms, of which the index and the logs are about 0.2. The rest is two signature checks in a row, six thread wake-ups of 0.05 to 0.15 ms,
and seven sends. Reading on the network thread would save two wake-ups, but a hung disk would then silence the agent as a relay too.

The CLI adds about 14 ms: 4 to start the process, 3 to 4 in page faults for its buffers, and 4 to 5 to write 1.4 MB of JSON.

## After revisions and corrected timelines

The flagship went from 11 to 14 ms on an open connection, and from 28 to 37 ms in the CLI, while its rounds still add up to 8.3 ms. So the time is probably in
the client, which now nests and corrects each timeline and writes more fields. Its profile is flat: copies 6%, JSON escaping 5%, page faults about 15%,
`stitch_timeline` 1.2%. [fetch-pipeline.md](fetch-pipeline.md) continues from here.
