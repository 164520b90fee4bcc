# Bug 2366: a follower's whole output was `truncated`

- **Found by** the independent test of saved results, run by a model.
- **Symptom.** `--from` refused to trust the output of `--follow` if an event had grown. The present release's output had that too.
- **Cause.** The late rest of an event is a record that `returned` does not count.
- **Fix.** A result that is not reversed may have one more record for each that directly follows an earlier one in its file, at the same time. An ordinary search prints the newest line first, so it has none.
- **Cost.** A follower's cut output before another's whole one goes unnoticed if it has no more lines than there are such records. That caused [2505](bug-2505-burst-passes-for-rests.md).
- **Test.** `traces/saved_follower_of_old_release_is_truncated.py`.
