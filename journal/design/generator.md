# A generator that any node can run alone

## Problem

A test on 1,000 machines needs 1.7 TB of logs that agree with each other: a trace's lines lie on up to 300
nodes. Generating the fleet in one place and copying it is out of the question. If each machine simulated the
whole fleet and kept its own lines, each would process 6 billion lines. The load driver has the same problem in
reverse: it must check answers about logs that it cannot read.

## Design

Every line is a pure function of the fleet parameters and the time.

- A *flow* is one kind of request, with a fixed span tree and a fixed list of lines. Each second has a hashed
  number of requests per flow.
- For each span and second, an affine permutation modulo the request count shuffles the requests, and each
  replica takes a contiguous range of positions. A replica walks its range. The model applies the inverse to
  find the replica of one request.
- A line's time is `start + work x slowdown + backoff_count x backoff + jitter`, with three draws per request.
  No line needs the rest of its span tree.

Two simpler designs were rejected on paper, not built. Hashing each request to a replica makes every replica
test all of its service's requests, which is 125 times its share for the largest service at 1,000 nodes.
Dealing requests out round-robin is invertible, but ties a trace's replicas to each other, so retries would
follow a fixed pattern of hosts.

The price of fixed trees is that a slow replica cannot slow down its callers. The latency incident is therefore
a flow of its own, whose inventory span is confined to the replicas with the new release.

## Measurements

`insitu generate --history 20m --nodes N --only I`, one core of a shared AMD EPYC (Zen 5), one run each:

| Fleet | Node | Written | User CPU | MB/s |
| --- | --- | --- | --- | --- |
| 8 | 4 | 498 MB | 0.58 s | 860 |
| 100 | 4 | 516 MB | 0.68 s | 760 |
| 1,000 | 0 | 538 MB | 1.19 s | 450 |
| 1,000 | 60 | 640 MB | 0.86 s | 740 |
| 1,000 | 500 | 483 MB | 0.60 s | 800 |
| 10,000 | 5,000 | 515 MB | 0.94 s | 550 |

Memory stayed under 11 MB. With gzip (zlib-rs), on 285 MB of JSON:

| Level | MB/s, with generation | Ratio |
| --- | --- | --- |
| 1 | 306 | 6.1 |
| 2 | 188 | 8.7 |
| 3 | 216 | 9.1 |
| 6 | 96 | 9.8 |

The default is 6, as in logrotate, since inflate speed and disk reads depend on it.

## What went wrong

The rates of retries and failures were first fixed per hour, whatever the line length. With 5 KB lines those
flows alone exceeded the configured volume: a test that expected 12 MB got 27.8 MB. All rates now scale with
the number of lines.

## Checking the model

The model answers a query by enumerating the requests of the flows that can match. It shares the generator's
arithmetic, so two tests pin it from outside: the per-stream cursors must produce exactly the bytes that the
fleet-wide enumeration gives, and the model must accept the answers of the reference evaluator, which reads the
files, and reject eleven kinds of corrupted answer.
