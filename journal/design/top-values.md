# Aggregates over many values

## The problem

On 6.9 GB of realistic logs, aggregates were several times slower than ClickHouse's. Each row was converted to text and hashed, each node sent all of its
groups, and past 8 MiB the query scanned again for one part of the groups at a time.

## What was built

CPU time of all agents in milliseconds, on a machine with a load of 50 to 300, so about 25% of noise.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Postings are summed by kind of shape | Count by service and level | 230 | 70 |
| Field names come from the shape table | `fields` | 420 | 23 |
| Values are counted as integers, in shards | Top tenants; top addresses | 290; 1,220 | 110; 120-200 |
| Numbers are collected and become a sketch once | Percentiles by route | 1,480 | 170 |
| Nodes omit small groups, and keep their counts for a recount | Top users | 2,560 | 450-500 |
| One JSON member is found without parsing the line | Top sessions | 5,400 | 1,650-2,700 |

An omitted group has a bound per node. The coordinator accepts a top if no bound can change it, and otherwise asks for the contenders' exact counts.

## What failed

- Collecting every number made the tidy logs' percentiles three times as costly (323 against 113 ms), since they have few distinct values. Equal values are now counted.

## Not built

A column of hashes for nearly unique text would make the top sessions about as cheap as the top users. It would add 0.3 to 0.45 points to the index of wide
events, which at 6.7% is already over its target.
