# Bug 2107: under logrotate's `compress` and `shred`, each rotation leaves permanent holes

- **Found by** the second independent test of the core, run by a model.
- **Symptom.** All 100,000 lines counted, but the node stayed `partial`, with 7 to 10 `deleted` gaps at the time of the rotation.
- **Cause.** Each pass of `shred` over a plain rotation was a new log, and then a hole.
- **Fix.** Random bytes or a repeated pattern beside an archive of the same name are no log. My first test, for binary content, held for neither. An independent test then showed the same for the oldest rotation without `compress` (2346). I dropped the need for an archive, which silently skipped a rotation that starts with 4 KB of one letter, so I undid that.
- **Test.** `faults/shredded_rotation_becomes_hole.py`.
