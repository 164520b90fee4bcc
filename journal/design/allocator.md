# The allocator

**Problem.** An agent may use 64 MB when idle and 256 MB under load. With glibc's allocator, agents still held about 180 MB
15 s after a broad join, although the query had freed it all.

**Method.** `insitu local` on 8 nodes with one full-size hour each and a fresh index. Then five runs each of the flagship, a broad join
(`{service:gateway} then {service:checkout}`) and a search for 20,000 lines, and 15 s without queries. One run per row, on a shared
32-core VM at a load average of 50 to 150, where wall times were too noisy to compare and CPU times vary by about 10%. Memory is
RSS in MB, of which 16 are the binary's pages.

| Allocator | Peak, worst agent | After 15 s, median | CPU for indexing | CPU per broad join |
| --- | --- | --- | --- | --- |
| glibc | 250 | 183 | 58 s | 5.4 s |
| glibc, 2 arenas, `mmap` from 256 KiB | 104 | 35 | 60 s | 6.0 s |
| mimalloc | 329 | 252 | 63 s | 5.0 s |
| jemalloc with its defaults, on an existing index | 246 | 173 | | 5.2 s |
| jemalloc, background thread, 5 s decay | 269 | 42 | 56 s | 4.9 s |
| The same, 2 s decay, 4 arenas (two runs) | 186, 160 | 38, 37 | 55 s, 55 s | 4.9 s, 5.1 s |
| The same, 1 s decay, 16 arenas | 198 | 39 | 60 s | 5.9 s |
| The same, 1 s decay, 32 arenas (chosen) | 180 | 40 | 52 s | 5.3 s |

Changing the allocator alone fixed nothing: by default none of the three gave memory back while the process was idle. jemalloc's
background thread does.

Tuned glibc has the lowest peak, but was the slowest in the join, and with two arenas the network threads would share a lock with
threads of low priority, which a busy host may leave unscheduled while they hold it. For the same reason 32 arenas replaced the 4 that I
chose first. That risk is reasoned, not measured.

The cost: `insitu --version` takes 4.6 to 5.0 ms of CPU instead of 3.5 to 4.1 (the jemalloc build had no LTO), an agent with almost no logs
has about 1.6 MB more anonymous memory, and the build needs `make`.

## Freed pages under many large queries

Sixteen concurrent exports of the broad join peaked at 264 MB. I expected unaccounted pages of timelines. Running with `dirty_decay_ms:0` showed that
about half was freed pages. Each cell is the highest peak of 8 agents in one run of 15 to 20 s, at a load average of 65 to 90.

| Allocator | All on one coordinator | On any coordinator |
| --- | --- | --- |
| 1 s decay | 216 MB | 237 MB |
| No decay time | 124 MB | 133 MB |
| 1 s decay, and a thread that purges every 10 ms above 160 MiB | 238, 167 and 201 MB | 204 MB |
| 1 s decay, and a thread that switches to no decay time above 160 MiB (chosen) | 165 MB | 169 MB |

The timer's purge was probably late on the busy host. After the switch, the thread that frees also purges. No decay time at all would make every query pay its
page faults again; that cost was not measured. The watching thread takes 0.04% of a core on an idle agent.

## The decay time

With the switch above in place, the decay time only trades page faults against how soon an idle agent shrinks. Page faults per flagship on a payment node with a realistic hour,
at two queries a second, one run each: 408 with 1 s, 63 with 5 s (chosen), and 20 with 10 s. With 1 s, faults and `madvise` were 9% of the node's profile. With 10 s, an agent
still held 72 MB 15 s after a load, since its idle threads also take 10 s to end. With 5 s it held 57 MB.

## The period of the watching thread

Eight queries on 11 MB lines took an idle agent from 14 to 250 MiB within the 100 ms between two checks; 175 MiB were live. The period is now 20 ms, with or without queries. I did not measure
the idle cost again, which should be five times the 0.04%.

| Change | Peaks, MiB |
| --- | --- |
| None | 230 to 258 |
| Also purge all arenas at the switch | 183 to 248 |
| That, and the switch at 120 MiB | 170 to 261 |
| A period of 20 ms alone (chosen) | 187 to 232 |

## A purge that ends, and a thread that sleeps

The purge stayed on until half of `limits.query_memory` was resident. An agent with full caches never got there, so warm queries paid their page faults again. It now starts 32 MiB above
the limit, which is about an idle agent's size, and ends 16 MiB lower. The gain for warm queries was not timed.

The thread now sleeps until the process has allocated another 4 MiB in blocks of at least 32 KiB, or for 5 s. It woke 496 times in 10 s on an idle agent, and now 4 times.
Waking it from the memory pool would miss the indexer and everything else that reserves nothing.
