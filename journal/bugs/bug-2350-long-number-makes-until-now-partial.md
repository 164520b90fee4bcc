# Bug 2350: `--until now` is often `partial` on a healthy node if a growing undated log starts with a ten-digit number

- **Found by** the independent test of clocks, late nodes and the journal, run by a model.
- **Symptom.** With `order 4000000001` in a log's head, 10 of 61 queries were `partial`, with "the query reached the node late". With short numbers, none was.
- **Cause.** Backdating took ten digits for a timestamp, while the check of the window's end went by the parser.
- **Fix.** The checks no longer guess whether a file has undated lines, but ask the events, as in [bug 2349](bug-2349-undated-lines-after-dated-record.md).
- **Test.** `faults/long_number_makes_until_now_partial.py`.
