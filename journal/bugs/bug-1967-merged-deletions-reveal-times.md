# Bug 1967: past 1,024 deletions, users of `default` see the times of a removed source's deleted logs

- **Found by:** not recorded. It is what the fix of [bug 2091](bug-2091-removed-source-reveals-deleted-path.md) left.
- **Symptom.** After a grouped source is removed, other users get a gap with the times of its deleted logs, but no path.
- **Cause.** Past 1,024 deletions, one record stands for several logs. It has no path to match, and moves to `default`.
- **Status.** Open. No further attempt is recorded.
- **Test.** `access/removed_source_reveals_merged_deletions.py` is expected to fail.
