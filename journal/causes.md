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

## Cost

Realistic logs of 10 minutes, all agents on one machine with 32 cores and a load average of about 300, the `quick` profile.
Medians of 7 alternating runs in ms, with the range. `patterns` is on the events of the flagship's first step.

| | 8 nodes, 9,414 matches | 100 nodes, 658 matches |
| --- | --- | --- |
| The flagship | 49 (35 to 56) | 87 (74 to 120) |
| `compare`, sample of 1,000 | 335 (255 to 430) | 1,029 (875 to 1,347) |
| `compare --sample 300` | 245 (195 to 299) | 425 (274 to 582) |
| `patterns` | 471 (359 to 557) | 89 (66 to 129) |

The target of 5 times the flagship is missed in three of the four default cases. Both profiles are flat, with no function above 5%.
`compare` reads up to 2,000 traces where the flagship reads 100. The default sample stays at 1,000, since 300 leaves shares
uncertain by 6 points. `patterns` parses every match, while the flagship reads only the index. Taking messages from the index where it has them whole is the next step.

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
