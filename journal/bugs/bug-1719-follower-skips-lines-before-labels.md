# Bug 1719: a follower of a pod label never prints the lines that preceded the label's arrival

- **Found by** the independent test of sources, run by a model.
- **Symptom.** A pod wrote 5 lines before its labels arrived, and 5 after. The follower printed 5, and exited with 3.
- **Cause.** `list_name_verdicts` made a file's earlier events new only for a changed path or service.
- **Fix.** A pod label's verdict is part of a cursor, like a path's. It was fixed with [bug 1454](bug-1454-followers-skipped-lines.md).
- **Test.** `sources/follower_skips_lines_before_labels.py`.
