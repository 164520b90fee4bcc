# Terminal output

## Which thread renders

A pager can block stdout for minutes, and the connection must stay alive meanwhile, so writing has its own thread. The
first design also rendered there, to run decoding and rendering in parallel.

That was a wrong guess. An export of 2,576,384 lines as NDJSON made 2.46 million `futex` calls (`perf stat`): the records
were allocated on one thread and freed on the other, which fits contention for the allocator's arena lock. Now the decoding
thread renders, and only finished byte buffers cross threads.

`insitu search '*' --limit all` over 3 minutes of 8 full-size nodes, to `/dev/null`; old and new alternately, three times each. The
32-core machine had a load average of 67 to 154 from other work, so the client's CPU time says more than the wall time.

| Output | Render on the writer: CPU s | wall s | Render on the decoder: CPU s | wall s |
| --- | --- | --- | --- | --- |
| raw | 4.1, 4.5, 4.1 | 8.1, 6.8, 7.9 | 3.4, 3.4, 3.2 | 6.2, 6.9, 6.7 |
| ndjson | 10.8, 11.5, 10.4 | 8.6, 9.2, 8.6 | 7.2, 6.6, 7.2 | 7.3, 6.6, 7.5 |
| text | 11.9, 11.7, 12.0 | 9.3, 9.9, 9.5 | 7.1, 7.3, 6.5 | 8.1, 8.2, 6.5 |

What remains for NDJSON is `serde_json`'s string escaping (25%), copies (14%) and allocation (13%). Raw output takes
half the CPU time and nearly the same wall time, so the cluster set the pace in these runs. Another allocator and
a vectorised escaper were not tried.

## Folding a timeline

Rows are events in timeline order. Grouping them by span would read better under concurrency, but would break each file's
order on the screen, so it was not built.

The test case was a generated trace of 966 events from 61 services on 302 nodes.

| Rule | Result |
| --- | --- |
| Fold each service's repeats, then omit the least important rows down to 100 | Most of the 100 rows were the same three fan-out messages, once per service, and one row hid 322 events. |
| Also fold across services while there are over 100 rows | 63 rows, nothing omitted. The fan-out takes 4. |

Real logs changed three more things:

- In the OpenStack sample, the request context in brackets filled the visible width of every row. Timelines now drop a
  labelled or bracketed ID, except with `--full`.
- Ranking the spans of pinned events above level kept that sample's `DEBUG` rows and omitted other services' events. Level now ranks first.
- Its Python tracebacks name the cause last, and Java's first, so a pinned event shows both ends.

Ordinary demo traces have about 66 events, which made a list of 100 traces thousands of lines long. Timelines after the
first get 30 rows.
