# Bug 2253: old lines without a timestamp get earlier times when their log is indexed again, as after a `touch`

- **Found by:** not recorded. It showed in the script of [bug 1522](bug-1522-merge-moved-undated-lines.md), whose two steps looked like a `touch`.
- **Symptom.** After a new modification time without growth, old undated lines have earlier times than before.
- **Cause.** The file is indexed again, with a write history that has joined its old spans.
- **Status.** Open. The fix of bug 1522 covers only a merge of segments. No further attempt is recorded.
- **Test.** `storage/merge_moves_indexed_undated_lines.py --touch` is expected to fail.
