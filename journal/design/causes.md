# `patterns`, `compare` and top groups

## The problem

On a recording of a real web stack, finding a cause took 5 to 12 commands that each guessed one field. `stats --by message`
gave 646 rows for three kinds of error, and `--top 3` showed three healthy tenants and hid the slow one.

## Templates

| Option | Result |
| --- | --- |
| The index's own templates | Not tried. They differ between segments, and unindexed content has none. |
| Drain on each node | Not tried. Its result depends on the order of lines, so two nodes disagree and relays cannot merge. |
| Masking each event by itself | The same everywhere, and merges by equality. It cannot see that `ann` is a name. |
| Masking, and then merging variants on the coordinator (chosen) | The merge sees the whole result, so it needs no agreement. |

The first masking rules knew only digits, hex IDs, pairs and quotes. On the generator's realistic logs, 44,348 retry lines
gave 3,551 templates for about 15 kinds of error. The rest were host names, IDs of letters alone, and free text. Rules for
the first two, and the merge of rare endings, cut the bytes of that query from 3.4 MB to between 1.2 and 2.3 MB.

Ten minutes of all 6.8 million realistic lines still have over 100,000 templates, because 4,000 messages per service
hold random names. At first any eviction withheld every new template, so `--new-since` listed nothing there. It now lists
those with more than ten times the possible error, and the incident comes first.

A missing node withholds all new templates, whatever its services, since a line can name another service than its stream.

## The score

A ratio of shares favours rare values and IDs, and a p-value favours tiny differences in large samples. The score is
Newcombe's lower bound of the difference of the shares, which is six lines and is tested against his published table.

No statistic tells a cause from a symptom: `bytes=265` is in 100% of the real stack's failures and 0% of the rest, and
`currency=GBP` in 100% and 18%. So names of outcomes get a fifth of their score, and a value must also differ among the
items that have its field. The first version used the lower bound for that conditional difference too. Where few baseline
traces log `provider`, that put `northbank` (93% against 2%) third, with 0.35. Using the bound only as a test of
significance puts it first, with 0.52.

Values keep their items and not counts, because a trace's events lie on several nodes and must count once. The same lists give
ranges of numbers without a second round.

## Templates from the index

The first `patterns` parsed every match: 4 µs per event, of which masking by `char` and a lock per 256 KB of log were most.

| Option | Result |
| --- | --- |
| The indexer stores each shape's template | Not built. It would cost every indexed byte for one command, and split shapes by rare words. |
| A template is the index's masked text | Not built. That text differs between segments, so the rows would depend on the index. |
| Mask the index's text where that provably gives each row's template (chosen) | Its placeholders must all stand for ASCII words with a digit, which the template's word summary shows. A random test checks the rule. |

On the amplified logs that decides all wide JSON events, and the reads of the shop's logs fall to 8% of their bytes. Those of the access and Postgres logs fall
to 59%, and of Train Ticket, OpenStack and Kafka to 77%, since a template with one rare word of letters is undecided for all its rows. In all, 2.6 of 6.9 GB are read.

The merge of variants hashed every word again in each pass. It now keeps the contexts, and a table of counters keeps those that occur once out of the map.
That took the templates of the flagship's first step from 60 to 14 ms, with equal rows. Past 100,000 templates, each eviction merged all variants again, which was most of the
coordinator's 3.4 s for 100 nodes. Merging only the added ones leaves 2.4 s.

## The size of a comparison

Each row is what one change gained for the flagship's matches. The machine was loaded, so bytes are more reliable than times.

| Change | Gain |
| --- | --- |
| Each thread collects its own features | 8 nodes: 1.4 to 0.8 s of CPU, most of it spent at one lock |
| Values that one trace has are pooled where a quarter of the traces have one | 100 nodes: 15.4 to 8.1 MB into the coordinator |
| The baseline pools every value that too few matches have | 8.1 to 7.1 MB |
| Relays hold replies for 100 ms and not 10 | 7.1 to 4.9 MB. The wrong guess before was that relays merged: they had sent on most replies singly |
| Item lists as varints in a `SmallVec` | 8.1 to 7.3 MB and no CPU time. Removed |
| One read for both sides | Not built. The lookup in blocks that it would share is a tenth of the CPU time, and it needs a further round for the services |

## Cost

The amplified logs (6.9 GB, 15.3 million events, 8 agents) on 8 cores that other processes also used, the `quick` profile. Each cell has the medians in ms of two alternating sets
of 7 runs, or of 3 for `patterns '*'`.

| | Before | After |
| --- | --- | --- |
| The flagship, 583 matches | 30, 23 | 26, 31 |
| `patterns` on its first step | 62, 56 | 27, 25 |
| `patterns '*'` | 14,622, 9,454 | 3,821, 4,755 |
| `compare` | 329, 299 | 235, 291 |
| `{level:error} --by first_error.service`, 45,359 matches | 192, 199 | 327, 402 |

`compare` misses the target of 5 times the flagship. It parses 49 MB of 1,583 traces where the flagship parses 1.9 MB of 100, and its profile is flat, with no function
above 5%. `--sample 300` halves its CPU time. The default stays at 1,000, since 300 leaves shares uncertain by 6 points.

## Top groups

An eviction by count cannot serve `--sort p99`, since the slowest group may have one event. So a capped aggregate is scanned again for
one range of group hashes at a time, which is exact for every order. For counts, one recount of the candidates usually proves the answer first.

HyperLogLog with 2^14 registers has a standard error of 0.81%, so one row in 70 would miss 2%. 2^16 registers take 64 KB, less than the 10,000 exact hashes before them.

## One first error

`traces --by first_error` saw only a trace's errors, and a timeline all its events. They differed where a span between two errors logs none,
where nesting is inferred, and where a clock is shifted.

| Option | Result |
| --- | --- |
| The timeline ranks by the errors alone | Equal, but the timeline becomes wrong where a silent span lies between two errors. Not built. |
| Tuples of all events go to the owners, as for `duration` | Equal, but `{*} --by first_error.service` would parse every line. Not built. |
| Owners decide what the errors show, and the coordinator stitches the rest (chosen) | The timeline calls the owners' function first, and the coordinator calls the timeline's, so there is no second rule. |

Any line with a request ID and a duration used to count as a proxy's. Lengths cannot tell a proxy from a callee: a caller with one line has no length, and queued
work is longer than its caller. So a proxy now needs evidence in its format, its fields or its name.

Behind a proxy nearly every trace first needed its timeline: 1.8 s for 5,276 matches on 100 nodes. A proxy that took longer than another error cannot be its callee, and with that rule the errors decide: 44 ms.

## A bound that did not hold

Past 100,000 templates a result stayed `complete`, with the notice "a count may be 4 too low". The week's benchmark found a row that was 32 too low: the bound holds for one template, and a row merges any number of them.
Only the number of dropped events bounds a row, and that is too wide to call the result complete. It is now `truncated`.
