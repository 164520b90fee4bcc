# Admission and memory under overload

A query needs every node. If each node sheds on its own, each sheds different queries and none is complete.

## Refusing at the coordinator

Nearly every query has a session on every node, so a node's session table is a view of the whole fleet's load that costs no message. A
coordinator starts no query while its own table holds 16. The per-node queue, ordered by one fleet-wide rank, only catches the overshoot.
No other design was built.

200 agents on one 32-core machine with other load, flagship variants, `insitu-bench load --users 10,20,100 --interval 1s --duration 8s`:

| Offered per second | Right answers per second | Refused | Partial, truncated or wrong |
| --- | --- | --- | --- |
| 10 | 9.9 | 0 | 0 |
| 20 | 17.7 | 0 | 0 |
| 100 | 23.6 | 555 of 800 | 0 |

Reading the code showed a hole. A paused coordinator's sessions stay on every node until their timeout, so one that was paused with 16 queries
would have blocked the fleet for a minute. Sessions of a stalled coordinator are no longer counted. Counting only recently active sessions was
rejected without a trial: nodes that finish early would admit more while the slow ones still work.

## Waiting for memory

At first a reservation that did not fit failed at once, for fear of deadlock across nodes. By the estimates, only two broad joins would have
fitted, and a third would have been truncated. Now memory is split by use. Owners wait in rank order, and a sender that gets no memory for a whole
pass in 2 s scans once per owner instead, which breaks every cycle.

8 agents with one full-size hour each, 16 concurrent queries, highest peak RSS of any agent:

| Load | Fixed page sizes | Pages divided by the coordinator's query count |
| --- | --- | --- |
| Broad joins of 8.6 million tuples: all complete, in 5.6 s | 203 MiB | not measured |
| Line exports on one coordinator | 587 MiB | 121 MiB, on half the window |
| Trace exports on one coordinator | 319 MiB | 116 MiB, on half the window |
| Trace exports of a 4.3 million trace step on one coordinator | 443 MiB | 252 MiB |

The two trace rows of the first column already had the first fetch divided. Their second column also has 512 instead of 2,048 traces per page,
and half the winners per join. One join of all 52 million tuples ran in 5 passes and 5.9 s, and peaked at 97 MiB.

One oversized trace was in memory both decoded and encoded, on each hop. Sending its lines in parts of 1 MiB lowered the coordinator's peak from 277 to
227 MiB for 500,000 events on 4 nodes. For 200 lines of 1 MB, it lowered the coordinator's from 291 to 128 MiB and the leaf's from 351 to 142 MiB.

## A short queue under lasting overload

With 128 waiting queries per coordinator, nearly every answer and refusal came after the 2 s queue timeout, and each waiting client cost 40 messages a second. Now only 4 wait
for 2 s after a refusal. Building a refusal, with its entry for every node, was left as it is. The old figures are from older builds, so they do not show this change alone.

| Machines | Queue | Times the peak | Share of the peak | p50 of a refusal |
| --- | --- | --- | --- | --- |
| 200 | 128 | 5.3 | 68% | |
| 100, 20 coordinators | short | 13.8 | 89% | 5 ms |
| 100, 3 coordinators | short | 18.6 | 100% | 43 ms |
| 1,000, 20 coordinators | short | 8.2 | 86% | 5 ms |

## One user's flood

With slices, 64 scans no longer slowed another user's flagship on a node, but on saturated hosts it was still queued for 1.5 s or refused at its coordinator. By the code, two coordinators can
each admit 32 scans at once, and a user whose last query ended under 250 ms ago does not count as new. Now at most 8 queries of each other user count, and a user with fewer passes the queue.
The simulation shows the refusals before the change and none after it. The run on real processes was not repeated.

## A backlog on another node

A coordinator counted the queries that work on its own node. Once a node without matches answered in 3 ms, that count stayed low while the two payment nodes
queued everything. On 100 machines with tidy logs, overload gave about 10 right answers a second at a p50 of 37 to 51 s, and a payment agent reached 1.15 GB.

Now a node reports a backlog of over half of `max_queries`, and refuses first rounds at twice as many. It does neither unless its process uses CPU time, since fewer queries do not help a hung disk.
The coordinator throttles only the user whose query got the report, so one user's scans throttle no other.

| A throttled user's next query waits for | Outcome |
| --- | --- |
| All of that user's running queries | 15 of 320 refused in the incident workload. A paused node resumes with a backlog, and each user has queries that wait 60 s for a node without an index |
| Those that began in the last 3 s (chosen) | A person at a terminal is not refused. A script gets one query per answer, or per 3 s. None of 640 was refused in the incident. At 200 queries a second on realistic logs, 34 were answered, and no payment agent held over 236 MB |
