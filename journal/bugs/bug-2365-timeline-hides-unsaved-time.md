# Bug 2365: an early event of a timeline hid a time that was not saved

- **Found by** the independent test of saved results, run by a model.
- **Symptom.** 30 minutes between two saved windows had no match and no gap.
- **Cause.** A result's saved time was widened to each of its events.
- **Fix.** Only the summary's window counts as saved. A query without `--since` or `--until` still reaches the events outside it, and has no gap for that bound.
- **Cost.** A query that names a time before the saved window is `partial`, also if a timeline has an event there.
- **Test.** `traces/saved_trace_hides_unsaved_time.py` of tests/reproductions.
