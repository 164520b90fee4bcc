# Queries as users type them

## Problem

Version 0.2.0 answered many ordinary filters with a count of zero and the status `complete`: a word inside Chinese text, a
decomposed or Latin-1 name, `"user=ann"` on a logfmt line, `-word`, `status:5xx`, `took>500ms`, `order_id` on `orderId`.
Small logs with known answers showed each. The constraint on every fix was that the index must give the scan's answer
without reading more of the log for the queries that already worked.

## Decisions

The rejected options below were rejected by reasoning, and were not built or measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Words in scripts without spaces | Each character is a word. A masked template writes `〇` for one, because the placeholder `0` would join an adjacent Latin word. | Treating the characters as separators: no directory entries, so a search of a text field parses every event. Bigrams: words would overlap, which templates cannot express. A dictionary segmenter: its output depends on context, so a query's words need not be the line's. |
| Normalization | NFC per word, inside case folding. | NFKC: it maps full-width letters to ASCII, and the literal prefilter relies on ASCII in a value being ASCII in the log. |
| Turkish `İ` and `ı` | They fold to `i`, the one exception to that rule. A segment that has such a letter searches for the longest piece of the literal without an `i`. | A flag per row: one more pass over each event while indexing. |
| Latin-1 | The query gets up to three more spellings, which match only in values that are not UTF-8. | Reading invalid bytes as letters: `timeout` would no longer be a word next to GBK text or a cut character. |
| A phrase across columns | It matches in the line only if one of its words ends a value or name, the next starts one, and its words all occur in values or names. Templates decide all of that, so a phrase inside a message rarely reads more than before. | A raw search for every phrase: a full scan. Rewriting to a raw phrase and one predicate per word: one prefilter pass per word. |
| A regex on escaped text | The prefilter regex also accepts the six simple escapes, in segments that have them. Rows with `\u` or colors are parsed. | Parsing each row with a backslash: that is every row of a Docker log. |
| `price:1.50` | Numeric, unless quoted or in a field named like a version. | Asking whether the logged value was a JSON number: logfmt and text have no types. |
| Lines dated years ahead | A node ends an open window a day after its snapshot. | A notice alone: the lines would still fill the limit. An `until` from the client: coverage and absences would claim tomorrow. |
| Unknown fields | One `fields` request, after a zero, a field under `not` or under an `or` of several fields, or a `--by` whose rows are all absent. | One count per name, as before: `n:(v1 or … v200)` sent 202 queries, and agents refused 56. |
| Local buckets | The client sends its zone's offsets for the window. | Sending the zone's name: a POSIX `TZ` has none, and two nodes' databases can differ. |

## Wrong guesses

- That every word of a line is in a value or a name. Pasting the first line of 237 logs as a phrase missed 44, nearly all for the
  syntax of envelopes (`"log":`, CRI's `F`) and escapes. Those words, and JSON's `null`, are now exempt from the condition.
- That a word at the end of a value was condition enough. `"checkout completed"` went from 9 to 88 ms of agent CPU on 1 GB of generated
  logs, because the service `checkout` also logs "request completed". The next word must now start a value.
- That `-word` only needed the parser. The command line read it as flags, and `-health` printed the help.
