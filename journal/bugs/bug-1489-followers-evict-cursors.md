# Bug 1489: followers of a node with many files evict each other's cursors, and miss lines without any fault

- **Found by** the independent test of limits, run by a model.
- **Symptom.** 16 followers of 6,000 files were all `partial`, and each missed 87 to 575 of about 1,150 lines.
- **Cause.** A node kept 100,000 cursors in memory and 8 MiB of them on disk, so running followers lost both copies.
- **Fix.** Idle followers' cursors are compressed in place of evicted. The agent still reached 393 MB, which is bug 1495. See also [bug 1454](bug-1454-followers-skipped-lines.md).
- **Test.** `limits/many_followers_lose_their_cursors.py`.
