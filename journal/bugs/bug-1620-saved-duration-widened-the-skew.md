# `--from` counted a stated duration as a clock correction

- **Found by** the independent test of traces, run by a model.
- **Symptom.** A clock offset of 20 ms gave a bound of 7,520 ms.
- **Cause.** The bound was guessed from spans' offsets, which include stated durations.
- **Fix.** The summary has the bound and the measured offsets. For an older file, the estimate compares the shifts of events.
- **Cost.** See [what a saved result keeps](../design/saved-evidence.md).
- **Test.** `traces/saved_result_inflates_skew_bound.py` of tests/reproductions.
