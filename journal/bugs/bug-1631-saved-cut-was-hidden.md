# `--from` was `complete` for a cut export before another result

- **Found by** the independent test of traces, run by a model.
- **Symptom.** 400 of 1,000 errors were an exact count.
- **Cause.** All records went to the next summary, whose `returned` was not compared with them.
- **Fix.** A result with more or fewer records than it has returned is truncated. A provisional revision is dropped only for a later one.
- **Cost.** A file from which records were removed is `truncated`.
- **Test.** `traces/saved_result_hides_cut_before_next_result.py` of tests/reproductions.
