# Bug 2791: a text line was dropped as a header row

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** `ERROR missing required fields name, date, amount` at the start of a text log was no event, and nor was a later line with two of its three names. The result was `complete`.
- **Cause.** The fix of bug 1779 took any row of names for a header, although a name may be a sentence and no row of those columns followed.
- **Fix.** That change was undone. No release had it.
- **Cost.** [Bug 1779](bug-1779-header-row-is-an-event.md) is open again.
- **Test.** `on-call/text_line_is_dropped_as_header_row.py`, also with `--dated`.
