# Giving the peers their best configuration

## Problem

An earlier study, on logs with 4 services and 14 message templates, had ClickHouse answer the flagship in 91 ms
and a trace lookup in 11 ms. The first port of its schema to the generator's logs took 326 to 451 ms for the
flagship, and 509 to 696 ms with the projection that was meant to help. A ratio against that would have
flattered insitu fourfold.

## What was tried

ClickHouse 26.12 through chdb, 52 million rows in tmpfs, 8 threads. The machine was heavily loaded, so the table
gives CPU time, the median of 7 runs. Each row is one change to the row that it names.

| # | Statement | Configuration | CPU |
| --- | --- | --- | --- |
| 1 | Fetch 100 traces | 10 columns, Bloom filter on `trace_id` | 573 ms |
| 2 | | 1, with a projection by `trace_id` in granules of 256 rows | 221 ms |
| 3 | | 2, without skip indexes | 172 to 211 ms |
| 4 | | 3, with parallel reads of small ranges | 322 ms |
| 5 | | 3, with a finer primary-key search | 202 ms |
| 6 | | 3, with the uncompressed cache | 188 ms |
| 7 | | 3, with `pread` and a 16 KB read buffer | 24 ms |
| 8 | Find the matches | default read method | 79 ms |
| 9 | | 8, with `pread` | 63 ms |

The first guess was the width of the table: the port had one column for each of 25 fields. Packing the
unfiltered ones into one column still left row 2 at 221 ms, so that was not the main cause; its own gain was
not measured. The second guess, the analysis of a 100-value `IN` list, was wrong too: `EXPLAIN` took 6 ms. The
time went into reading. `pread` and the small buffer were measured together.

The benchmark uses rows 7 and 9. On an idle machine ClickHouse then takes 55 ms for the flagship and 4.5 ms for
one trace, and DuckDB, with the same packed column, 120 ms and 2.2 ms. Both are faster than in the earlier
study, so the ratios in docs/performance.md are lower than its figures would give.

## Fairness

- The peers' SQL names each step's level and whole message, which their sort key uses. insitu gets the words
  of the flagship query only.
- The peers run in the client's process, while insitu's answer crosses two TLS connections.
- ripgrep only counts, and insitu is asked only for the count in the scans that are compared with it.
- The SQL engines compare timestamps as logged, so insitu runs with `--clock-skew 0`.
