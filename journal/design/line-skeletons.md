# Recognising a line by its skeleton

**Problem.** After the tuning in [indexer-speed.md](indexer-speed.md), a backfill still took 6,572 instructions for a JSON line of 270
bytes and 10,722 for a text line, and missed 400 MB/s per core. The profile was flat, at 150 to 190 instructions per field in the parser
and 150 in the collector.

## Method

Instructions per line under callgrind, for `cargo run --release -p insitu-storage --example backfill`: 31 MB of each generated log,
which is one segment and no merge, and the sample sets as they are. The machine ran at a load of 25 to 120, and one binary's rate varied by up to
1.8 times between runs. So rates only confirm the sum of the steps.

## What failed: a cheaper general path

I first kept the design and removed work from the collector. Fields were resolved once per *layout* (a sequence of names and roles), values were
read with padding so that short keys need no case by length, and words were found in bit masks of 64 bytes. I had estimated 690 instructions for the
loop over fields, instead of 1,510.

| Instructions per line | JSON | Text | Access log | 5 KB lines |
| --- | --- | --- | --- | --- |
| Before | 6,572 | 10,722 | 28,755 | 162,643 |
| Layouts, padding and masks | 6,669 | 10,705 | 26,961 | 151,181 |

The loop took 950, and finding the layout took back the rest. The disassembly had no waste to point at: bounds checks, spills and dispatch come to
about 100 instructions for any field that is looked at. So the gain had to come from not looking at fields. The layouts stayed, because plans are made
from them.

## Options

| Option | Outcome |
| --- | --- |
| A trie of JSON and logfmt literals, with values of any length between them | Not built. By estimate it saves a third, and nothing on text, which is the slowest |
| Skeletons of any length, with each word that has a digit as a slot | Not built. The text parser has too many rules that depend on lengths to show that the result is the same |
| **Skeletons of one length**: the same bytes, except digits and hex IDs | Built. All offsets are known, and checking a line is one subtraction per byte |

One length per skeleton multiplies the skeletons by the combinations of number lengths. That is harmless for a service with a few kinds of line, and is why
access logs and 4,096 templates gain less.

The collector keeps a *plan* for each skeleton: the constant value IDs, the values to look up again, and the offsets of the words for the directory.

## Steps

| Step | Its own gain, in instructions per line |
| --- | --- |
| Skeletons and plans | JSON 6,669 to 4,413; text 10,705 to 5,007; Postgres 11,805 to 4,478; Kafka 9,829 to 7,482; access 26,961 to 23,786; OpenStack none |
| Radix sort of directory entries | JSON about 140 to 70. None on 5 KB lines, whose entries are first split in halves to bound the buffer |
| A field's words are found and counted once for all details, and hashed only for the last | Access 23,558 to 18,894; OpenStack 33,479 to 28,924 (with the next two rows) |
| The choice of words is a const parameter | 5 KB lines 151,088 to 136,978 |
| Escapes are visited by bit mask | Docker with JSON inside, 13,049 to 12,591. I had expected four times that |
| Rows are grouped by their plan and its varying templates | `group_rows` 267 to 125 |
| AVX2 for the comparison with the bounds | About 200 to 89 |
| Fields are created in a function of their own, and IDs checked by three signed comparisons | JSON about 3,990 to 3,935 |
| A lower-case UUID gets its fingerprint and its summary without the general rules | JSON with a UUID as `request_id` 6,190 to 4,194; OpenStack 28,670 to 27,216 |
| A value that was passed over for a canonical field is fixed, where at first its line got no skeleton | JSON with `response_time` before its timestamp 8,222 to 4,679; with `request_id` before `trace_id` 12,384 to 6,374 |
| The zero half of a padded 64-bit ID is constant | JSON with such IDs 12,458 to 4,152 |
| `\"` is skipped within the bit mask | The generator's JSON inside Docker's 10,507 to 9,438 |
| A merge copies the time and trace columns, and lists numbers' templates without branches | Not in these counts. Encoding, decoding and renumbering numbers went from 6.2% of the time to 4.3% |

What did not help:

- A branch-free bit writer took 120 instructions a line instead of 83. With one write per entry it takes 95, and about the same time as the first.
- An inlined SSE2 search for the line's end takes about 130 instructions, against 160 with `memchr3`.
- The hash as a plain loop for AVX2 took 334 instructions instead of 130, because the compiler kept some lanes in scalar registers.
- Access logs stay slow: 32,000 instructions a line on 59 MB drawn from the Apache sample. Each line's message, URL, referrer and agent are masked apart, and
  their templates fill a build's memory after 6 MB. Short templates for a field with over 512 KB of them and under 16 rows each changed nothing: 36-49 MB/s
  against 35-51.
- `std::array::from_fn` for a masked load was not inlined, and cost 1,434 instructions a line.

## Result

Rates are MB/s per core, merges included: the median and range of five alternating runs, at a load of 40 to 60.

| Input | Instructions per line, before and after | Rate before | Rate after |
| --- | --- | --- | --- |
| JSON | 6,572 and 3,938 | 286 (191-334) | 444 (402-570) |
| JSON in gzip, by content | | 199 (176-260) | 245 (176-322) |
| logfmt | 6,241 and 3,476 | 276 (248-408) | 412 (336-489) |
| Text | 10,722 and 4,620 | 140 (130-167) | 269 (212-280) |
| Text with 4,096 templates | 10,686 and 6,584 | 115 (96-158) | 180 (136-202) |
| 140-byte lines | | 145 (116-204) | 231 (168-301) |
| 5 KB lines | 162,643 and 136,110 | 197 (155-263) | 240 (180-357) |
| Postgres | 11,615 and 4,249 | 91 (74-123) | 221 (209-234) |
| Kafka | 9,853 and 7,405 | 136 (119-146) | 155 (149-233) |
| Online Boutique | 16,393 and 12,457 | 114 (109-117) | 146 (130-169) |
| Train Ticket | 33,855 and 29,323 | 114 (108-123) | 135 (129-150) |
| logfmt and klog | 9,395 and 7,161 | 91 (81-113) | 105 (97-111) |
| OpenStack | 33,468 and 28,670 | 51 (50-52) | 65 (54-85) |
| nginx and Apache | 28,755 and 19,028 | 33 (31-46) | 43 (40-49) |

`insitu-bench host` gave 449 MB/s for plain files and 317 for gzip in one run. Live indexing took 0.54% of a core, and 0.80% with 4,096 templates.

The samples are 1 to 14 MB in up to dozens of files, and each file learns its skeletons anew. What is left for JSON is flat again. Its largest single cost is the
L2 misses of the cache of short values, at 4% of the time.

## Why the result is the parser's

The parsers look at the values of digits in few places. `skeleton/variation.rs` lists them, timestamps are parsed again, and each
candidate for a canonical field is fixed unless it is a hex ID. Such a list can go out of date. So one test changes each digit of each example
line, creates the skeleton of the changed line, and requires the original to give its own event. Another does the same with random insertions and digits.

On their first run both failed for a rule that had been added to the parser that same hour: a klog header inside a syslog line gives the level only if its
date is valid. After that fix, 400,000 seeds passed. When timestamps of low priority were later allowed to vary, the random test found that a valid one
keeps auditd's own from being read. That took more than its default 4,000 seeds, so an example line now covers it. Run the random test with `INSITU_TEST_SEED_COUNT=400000` after a change to these rules.

## Costs

- A line without a skeleton pays for the hash and a counter. With a random word added to each JSON line, so that none matches, the total was 14,234
  instructions against 14,360 before.
- A line with a `traceparent`, or with an escape in a value, gets no skeleton, and takes about 4% more instructions than before.
- Creating a skeleton and its plan costs several lines' parsing. It happens at the 2nd, 8th, 32nd and so on miss of a hash, and in a query's reader only after
  256 lines.
- A build keeps up to 3 MB of skeletons, and a query's reader 0.5 MB. With 4,096 templates they do not fit the L2 cache, and the time falls by less than the
  instructions do.
