# Bug 1906: a follower whose clock is over 10 s ahead skips lines of a node that was missing at its start

- **Found by** the independent test of the core, run by a model.
- **Symptom.** With the client's clock 30 s ahead, a follower printed 100 of the 300 lines of a node that was paused at its start, as `complete`.
- **Cause.** `follow_search` took its start from the client's clock, and compared it with the nodes' timestamps.
- **Fix.** That start is clamped to the nodes' snapshot times. It was fixed with [bug 1454](bug-1454-followers-skipped-lines.md).
- **Test.** `faults/follower_with_fast_clock_skips_lines.py`.
