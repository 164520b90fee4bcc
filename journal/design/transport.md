# The transport

**Problem.** A query opens a channel to every node in each round, so a channel must cost tens of µs and few bytes. Tuples move in
bulk, and an unread channel must hold bounded memory without blocking its neighbours.

All figures are from a shared 32-core EPYC VM that was busy with other work. The benchmark is `cargo bench -p insitu-transport`. It
runs both ends on one thread, so a figure covers sender and receiver together. An exchange is a new channel, a 400-byte request and
a 100-byte reply.

## Multiplexer

Range of three alternating runs, in thread CPU time, with jemalloc, at a load average of about 140:

| Option | µs per exchange | Bulk, GB/s |
| --- | --- | --- |
| Own frames (chosen) | 22.7 to 25.6 | 0.60 to 1.05 |
| h2 0.4 | 26.5 to 34.4 | 0.82 to 1.21 |
| yamux 0.14 | 40.6 to 47.8 | 0.74 to 0.97 |

An earlier run in wall time, with glibc's allocator at a load average of 5, gave 20.7 to 22.0, 21.3 to 30.4 and 37.4 to 45.1 µs.
An exchange adds 84 bytes, TLS included. A handshake costs about 1 ms and 1.4 KB.

I wrote the multiplexer first, expecting it to be much faster than h2. That guess was wrong: it is 5 to 30% faster on small exchanges,
and no faster in bulk. It stays for its behaviour, not its speed:

- A dropped channel must still deliver what was sent. h2 discards buffered data when it cancels a stream (`pop_frame` in its
  `prioritize.rs`), so each channel would need a task that outlives it.
- h2 gives all streams of a connection one window size. An owner with hundreds of waiting channels needs a small one, and a bulk
  transfer between sites a large one. Here a window starts at 128 KiB, and doubles only while its reader keeps up.
  (Replies later started at 1 MiB: a flagship result had to wait for credit.)
- h2 and yamux carry bytes, so messages, their size limit and a cancel-safe `send` would be our code in any case.

Reading payloads into uninitialized memory, to save a `memset`, gave 0.68 to 0.80 GB/s, which is within the noise. It was not kept.

## TLS

| Option | First connection of a process | Later ones | Bytes of the first exchange |
| --- | --- | --- | --- |
| ring with its default key exchange | 3.1 ms | 3.1 to 3.5 ms | 2,141 |
| aws-lc-rs with its defaults | 51 ms | 1.3 to 1.4 ms | 4,402 |
| ring with X25519 (chosen) | 1.0 ms, in CPU time | 1.0 to 1.4 ms | 2,007 |

The CLI is a new process for each query, so 51 ms rules aws-lc-rs out, although it has a post-quantum key exchange. Exchanges and bulk
transfers were equally fast with both.

I first blamed the 3 ms on a noisy machine. A profile of 200 starting agents then showed more than half of all CPU time in P-384
arithmetic, which rustls's ring provider offers first. With X25519, the agents' CPU time up to their first `status` fell from 17.1 to
7.5 s at 200 agents, and from 246 to 121 s at 1,000. Other changes landed between those two builds, the allocator among them.

## Connections in one direction

Only the side that connected opens channels, so it can close an idle connection, or replace one after a certificate renewal, with no
race against the peer. The price is two connections and two handshakes for each pair of grid peers. Sharing one was not built.
