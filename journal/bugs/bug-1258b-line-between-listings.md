# Bug 1258b: an absence is `certain`, and `--follow` has no gap, for a line that is written and deleted between two listings

- **Found by:** not recorded. It is what the fix of [bug 1258](bug-1258-absence-in-deleted-log.md) left.
- **Symptom.** A line is written and truncated away while its agent is down, and its absence is `certain`.
- **Cause.** No listing saw the line, and the files equal those after an ordinary `copytruncate` or a finished pod.
- **Status.** A stated assumption. A gap for it would also flag those. [follow-unlisted-lines.md](../design/follow-unlisted-lines.md) has the watches that were built, and the rejected options.
- **Test.** `recorded/line_between_listings_gives_certain_absence.py` is expected to fail.
