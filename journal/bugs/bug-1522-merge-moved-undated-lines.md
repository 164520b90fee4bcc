# Bug 1522: a merge of segments moved lines without a timestamp

- **Found by** the independent test of storage, run by a model.
- **Symptom.** 321 of 400 indexed lines got earlier times, by up to an hour, so the count of a past window changed.
- **Cause.** A merge of small segments parsed their logs again, with a write history that had joined old spans.
- **Fix.** If that parse meets an event without a timestamp, its output is dropped and the segments are merged as they are.
- **Cost.** Such logs are parsed once in vain for each small merge, and keep smaller blocks.
- **What failed.** The script still failed in one of seven runs. It set each modification time after its append, and an agent that listed in between saw a `touch`, which indexes the file again.
  The script now stops the agent around both, and its `--touch` shows that remainder, bug 2253.
- **Test.** `storage/merge_moves_indexed_undated_lines.py`.
