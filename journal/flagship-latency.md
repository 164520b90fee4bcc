# The flagship's latency

**Problem.** On 8 agents that share 8 cores, the flagship took 18 to 20 ms against a target of 11 ms, and a trace by ID 2.3 ms against
1.1 ms. One trace of 500,000 events could take an agent past 256 MB. The memory case is fixed; the latency hardly moved.

**Method.** `insitu-bench classes --only flagship,trace --no-reference` on 8 nodes with one full-size hour each, pinned to 8 cores of a
shared 32-core VM at a load average of 13 to 30. The variants ran in turn, and a figure is the median of the runs' medians. Runs of one
binary ranged from 17 to 36 ms, so a difference below about 1.5 ms is not established. Profiles are from `perf record -e cpu-clock`.

## Where the time goes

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

## Changes, each by itself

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

## A wrong guess

The first profile had 5.7 ms in one `Map::fold`, and 1 ms more in a closure that it called for every decoded value. A closure inside a
`multiversion` function inherits AVX2, and an iterator adapter without that feature cannot inline it. This looked like the largest gain,
but the binary had been built without LTO to save time, and one with the release profile's thin LTO has no such call. The decoders now
pass named functions, so that they do not depend on that. Profile only with the release profile's own settings.

## Not tried

- Directory pages of 256 entries would halve the 2.9 ms. That is 0.2 ms of latency, for twice the memory of the page tables that
  every segment keeps.
- Encoding and compressing results on a blocking thread would unload the coordinator's network thread. But those threads have a low
  priority, and on a busy host the heartbeats to the client would wait behind them.
- Interning the node, service and path of a `Line`, or a columnar message for lines.
