# Prefetch of the predicted winners

## Problem

On 499 machines the flagship's first pass took 246 ms at p50 on idle hosts and 430 in the incident. Its rounds ran one after another, and each waited for its slowest node.
In 258 first passes of the incident, the checkout hosts had counted after 80 ms at p50, 99% of the other nodes after 87, and the payment hosts, with 140 kB of tuples each, after 112. The round ended after 158.

## Where the bytes were

198 local agents served the logs of 499 generated nodes, with 115,000 tuples. A temporary build logged each update. The coordinator's totals are within 15% of those on the machines.

| Round | From the coordinator | Into it | Of that |
| --- | --- | --- | --- |
| Count | 47 kB | 1,249 kB | 1,208 kB of tuples, at 10.5 bytes each. The reports are 70 kB before compression, 350 bytes a node |
| Links | 41 kB | 20 kB | 6 kB of links; the rest is spellings of the trace IDs |
| Lines | 84 kB, and 1,140 kB to the client | 1,141 kB | 5.2 MB of text |

The count's 3.6 MB on the machines were the same tuples on two hops, and 0.6 MB of requests and reports. So only tuples and lines matter.

## Options

| Option | Outcome |
| --- | --- |
| A tighter encoding of tuples | Not built. A fingerprint and a time in microseconds have about 84 bits, against 88 now. Few of a trace's retries are on one host, so grouping them saves little |
| A semi-join after the count | It saves 0.8 MB into the coordinator, but adds a round on the saturated hosts. That is the plan of a coordinator's first query |
| zstd level 3, 5, 9 or 19 instead of 1, on the relays' frames | 1%, 4%, 6% or 10% fewer bytes, for 1.5, 4, 6 or 180 times the 11.5 ms of CPU. Not kept |
| The coordinator compresses a whole page again | 748 kB instead of 1,122, for 30 ms of its CPU. Not built |
| The coordinator forwards no lines while small replies are due | One local run: the semi-join's replies came 18 ms sooner and the gateways' call 14 ms, but the page reached the client only 6 ms sooner, within the noise. Not kept |
| Calls of up to 32 targets bypass the relays | One local run showed no gain. Not kept |
| Reno or CUBIC instead of BBR | 150 and 141 ms against 136, one local run each |
| The coordinator keeps tuples between queries | Not built. The workload has only four payment steps, so it would flatter the benchmark |
| Predict the winners, and start the later calls early (chosen) | Below |

The local fleet had the coordinator, the client and the 18 hosts with tuples behind tunnels with 1,500-byte packets, a round trip of 1 to 2 ms and 10 ms of CPU per MB.
Its times on the shared machine varied by more than any of these changes.

## Design

A prediction starts calls and nothing else. The rounds run as before, and find their replies kept or outstanding if their requests are equal, so no answer depends on it.
Hosts that a semi-join will reduce send only their newest tuples with the count. That is enough to predict the newest 100, so the semi-join runs beside the fetch instead of before it.

## Results

| | Without | With |
| --- | --- | --- |
| 498 idle machines, first revision at p50 / p99 | 186 / 464 ms, 52 queries | 183 / 404 ms |
| The same: bytes of the count and the join, in all; into the busiest agent | 3.7 MB; 1.65 MB | 2.2 MB; 0.45 and 0.35 MB |
| The same: bytes of the fetch | 3.85 MB | 4.25 to 4.7 MB |
| Local fleet without stragglers, a 60% busy coordinator, p50 of two runs | 166 and 179 ms | 167 and 198 ms |
| Its coordinator: CPU of the agent; of the tunnel | 34 ms; 42 ms | 34 ms; 38 ms |

**The median did not improve.** I had estimated 25% from the first run's arrival times. But the coordinator's core is busy from the first reply to the last line, so overlapping the rounds gains only where
a straggler leaves it idle. The semi-join's reply then waits 47 ms behind the lines.

**A wrong guess, which those runs still had.** The gateways' fetch started once each winner had a link, since I assumed that one host logs a request's pair. Three do, and each extends the link's times, which are part of the
gateways' arguments. So every gateway fetched twice, and the second fetch was a further round of 21 ms. It now starts when the link round has no healthy node left: on the local fleet, a gateway then fetched once in each of six queries, whose results equalled those without a prefetch.

Two later changes were not timed. Equal arguments are encoded once: encoding the gateways' links was 2% of the coordinator's profile for each time that their call was built. A node that still works on an earlier
set of winners is awaited, and asked only for the new ones.

## What is left

The coordinator's profile is flat: 18% is context switches between the tunnel, the network thread and the engine thread, 12% the join and 5% copies. The lines cross it twice, which is 2.3 of its 3.3 MB.
Only a client that takes the lines from the relays would remove those, as it [now does](line-delivery.md). The client needs about 20 ms after the page, mostly to stitch, and copies all lines of each revision that is not final.

While over about 15 queries fetch on one coordinator, a page's share falls below the flagship's lines, although they arrive compressed to a fifth. Each query then measures its traces and fetches again, which adds to the overload.

## The end of a broad join

A broad pattern with links ended up to 14 s after its timeout. Each round after the deadline got its own 500 ms, and each loss of a node with pairs repeated the link rounds.
With a crash every 300 ms, the simulation ended 12.4 s late. A join now gets 2 s in all, and it ends 2.0 s late with the earlier revision's result.

The owners then pulled every pair of the window, which took 3 GB. [broad-links.md](broad-links.md) has the filters and offers that replaced that.
