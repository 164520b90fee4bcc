# Bug 112: restored index

- **Found by** the independent test of the index, run by a model.
- **Symptom.** An old index that was copied over a rebuilt one lost traces.
- **Cause.** Index files name each other by number, and each index started at 0.
- **Fix.** Numbers start at the current time in microseconds. Two indexes that earlier releases built can still collide.
- **Test.** `index_files::a_rebuilt_index_reuses_no_segment_number`.
- **Cost.** None known.
