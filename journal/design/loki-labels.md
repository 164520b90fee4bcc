# One implementation of a Loki label

## Problem

A label had three implementations. Entries used a parser in `serve`. Filters and groups used the agent's field, which has any value, spelling and unit, and regexes that imitated JSON and logfmt.
An independent test, run by a model, found 16 bugs in the differences (1406, 1544, 1545, 1555-1562, 1573, 1574, 1579, 1761, 1762). This replaces the first three rows of [the first design](loki-api.md).

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a label is computed | `query/src/label`, from the event's bytes alone. Agents call it for filters, groups and sums, and `serve` for entries | More cases in the regexes: each bug was such a case |
| How a request names one | A field name with the label's JSON, which only a filter and an aggregate accept. It needs feature level 4 | A list of labels in the options, like `--extract`: a new message field, and a binding step |
| An entry's text | The program's line, without a Docker, CRI or journal envelope | Keeping the envelope: a line filter would then test another text than the user sees |
| Numbers | The label converts itself with Go's syntax. `NaN` and infinity are groups of a further key, since an aggregate sums only finite numbers | Refusing them: `NaN` is an ordinary ratio |
| Pairs inside a JSON line | `logfmt` skips them, as 0.4.0 did and its tests require. Elsewhere it follows Loki, as far as we know it without running it | |
| A value of over 1,024 bytes in `by` | It keeps the aggregate's prefix and hash. The counts are right | Refusing: one long message would fail a panel |

## The index

It cannot decide a label, so each test has a prefilter that holds wherever the test does:

- **The words of a literal,** or of a regex with few matches, occur in some value of the event. This prunes segments and blocks.
- **The field with the label's key passes the same test,** or the event has one of three forms in which label and field can differ: its bytes are not verbatim, the field is a message or a part of another value, or the key is a word of some value.
  A parse skips this part, so it can only be wrong in indexed content, which the generated test and the samples cover.

A log query on a parsed label first searches the newest 1/32 of its window, since a search counts all matches. That replaces the wider filter.

## What failed

- **Words alone** left `| json | status >= 500` a scan: 770-1,900 ms for 9-13.
- **All words of a literal.** The generated test found `Straße` missing. In a journal entry whose message is broken JSON, the agent's value has `Stra\u00dfe`. Only ASCII words after a character that no encoder escapes are used now.
- With the second prefilter the count still read 449 MB. The guess was a form that is too wide. In fact the parser took the label's quoted name for a pasted JSON member, and added a search of the raw text.

## Speed

`crates/server/tests/loki-speed.js` for 6 hours: 8 agents, 1.8 GB, no result cache. The range of three alternating runs' medians of 5, in ms, on 32 cores with a load of about 100. The native queries varied by a factor of 2 too.

| Query | Before | After |
| --- | --- | --- |
| 100 lines | 9-22 | 14-15 |
| 1,000 parsed lines | 28-32 | 31-35 |
| Line filter | 70-143 | 99-162 |
| Lines with a parsed value | 12-22 | 21-26 |
| The same, for a value that no line has | 4-6 | 13-17 |
| Lines with `status >= 500` after `json` | 8-11 | 25-30 |
| Lines with `__error__=""` | 7-14 | 43-66 |
| Count of a parsed value | 56-212 | 124-154 |
| Count with `status >= 500` after `json` | 12-14 | 14-16 |
| Count by a parsed label | 120-247 | 452-597 |

## Checks

- `loki-labels.test.js` generates lines in each envelope from known pairs, with the values of the independent test's differential.
- That differential had 1 different answer of 1,683: the long value above.
- On the ten sets of real samples, 14,492 filters on the labels of returned entries gave the entries' counts.
