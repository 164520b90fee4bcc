# Loki's query API

## Problem

Teams live in Grafana, and a plugin needs signing and cannot be tested without Grafana. So `serve` speaks Loki's API. LogQL looks like insitu's filters and means something else
almost everywhere: a word ignores case and `|=` does not; a field is found in any format and spelling, and `| json` finds one key of one format; a bucket is `[t, t + step)` and a sample is
`(t − range, t]`. An answer that differs from Loki's is a wrong answer, and the layer may have no query path of its own.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Line filters | A new test, `~~"regex"`, on the bytes as they are | `~"regex"` also matches after unescaping, so `\|= "café"` would find `caf\u00e9`, and `!=` would drop it. `~` and `not ~` give only the *or* and the *and* of the two texts. Words as a prefilter for the index miss a match in a key |
| Parsers | The field's test, and a regex that the line has that key in that format | The field alone: `\| json \| status="500"` then finds logfmt lines, and `status=500` in a message. Filtering lines in `serve`: a count would move every line |
| `by` on a parsed label | One request, whose `share` counts the events that have the field without the key. Only if there are any, one request for each subset of up to three labels | Refusing then: Explore's volume chart groups by `level` after the user's parser, on any mix of formats |
| A value that a comparison cannot convert | It passes, as in Loki. In a metric it is in the same `share`, and the query fails | Counting it: `status="-"` would silently be a 5xx |
| Samples | Buckets of gcd(range, step), shifted by 1 µs, merged in a queue of two stacks | Unshifted buckets put every whole-second line on a bound into the wrong sample. A running sum has no minimum, and drifts |
| `quantile_over_time`, `bytes_rate` | Refused | The sketch is within 1%, and Loki is exact. Agents count no bytes |
| `a or b and c` in a label filter | Refused | As we remember them, Loki's manual and its parser bind it differently, and neither could be run here |
| Partial and empty | 503, also if only one range aggregation is empty | Testing only the final result: `or vector(0)` turns an outage into a zero |

## What failed

- **The key's regex made a filter 4 to 20 times slower than the native one.** Agents search whole blocks for a regex without its anchors, and `\{.*"key"` then runs to the block's end. On a busy machine, for 36,000 matches
  in 1 GB: greedy 1,597 ms, lazy 1,180 ms, no search in bulk 128 ms, and the field alone 28 ms. The regex now has an alternative for the empty text, which turns that search off.
- **That still read 965 MB.** A log query now runs without the regex first, and `serve` checks the returned lines. If all pass, they are the answer. With both changes: from 4.3-20.7 times the native query to 1.0-1.4.
  A count cannot do that. It went from 4.1-41 to 1.6-16.
- One regex for plain and Docker lines, on the unescaped text, lost track of the quotes, and took a pair in a JSON message for logfmt. Each has its own alternative now.
- Grafana's grammar was expected to be the judge of syntax. It lacks `offset` after `unwrap`, and predicates with only a space between them, and it takes a log query as an operand.
- On a real stack's logs, each label of `| json` gave the same count as a filter as in the returned lines (54 of 54 values). For `| logfmt`, `trace_sampled="True]"` gave 0 for 6,077: an agent's pair ends before the bracket.
  Equality now tests the line. Regexes, comparisons and groups still see the field, which is a known issue.
- Borrowing the parsed labels and a faster JSON writer were measured only together, and within the noise: 1,000 parsed lines went from 1.6-1.8 to 1.2-1.7.

## Speed

`crates/server/tests/loki-speed.js`: 8 agents, 1.8 GB of 6 hours, no result cache, 16 cores of a busy machine. Each figure is the median of 21 requests over that of 21 native ones, sent alternately, with equal answers.
The range is that of three runs. The native query is the one that a user would write, which took 7 to 150 ms. The target is 1.2.

| Query | 5 minutes | 1 hour | 6 hours |
| --- | --- | --- | --- |
| Volume chart | 0.95-1.17 | 0.93-1.06 | 1.03-1.10 |
| Line filter, against `~"regex"` | 0.96-1.05 | 1.00-1.12 | 0.91-1.04 |
| Field | 1.05-1.13 | 1.13-1.37 | 0.85-1.11 |
| Trace ID | 0.56-0.61 | 1.06-1.27 | 0.84-1.21 |
| Count by a field | 0.99-1.12 | 1.10-1.25 | 0.98-1.31 |
| Parsed field | 0.97-1.17 | 1.13-1.35 | 1.12-1.30 |
| 100 lines | 0.98-1.23 | 1.05-1.24 | 1.24-1.47 |
| 1,000 lines | 1.21-1.25 | 1.35-1.40 | 1.33-1.59 |
| 1,000 parsed lines | 1.17-1.48 | 1.35-1.51 | 1.61-1.70 |
| Numeric comparison | 1.09-1.17 | 1.44-1.52 | 1.15-1.93 |
| Sum of a field | 0.98-1.16 | 1.16-1.33 | 1.54-1.74 |
| Count by a parsed label | 1.6-2.0 | 4.6-4.8 | 13-16 |
| Line filter, against a word | 1.2-1.5 | 3.2-3.9 | 9-16 |

The target is missed where Loki's meaning asks for more than the native query does:

- Each line has its stream labels as `--fields`, which adds about 0.1, and `serve` groups and encodes 1,000 lines in 2.6 ms after the last has arrived.
- Comparisons and sums also look for values that are no numbers.
- The last two rows read the logs, as Loki does, and the native query reads none. The index could decide a parser's test if a shape recorded its format and its exact keys.
