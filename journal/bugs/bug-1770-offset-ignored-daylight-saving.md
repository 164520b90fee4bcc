# `--offset 1w` compared different local hours

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** For a week after a change of the clock, equal traffic showed -100%.
- **Cause.** The offset was a fixed number of microseconds.
- **Fix.** Whole days count in local time, for the window and for each bucket. A bucket of at most an hour whose local time the earlier period lacks has a partial earlier figure.
- **Cost.** `--offset 24h` means a day too.
- **Test.** `cases/bucket-offset-daylight-saving-week-before-in-berlin` of tests/reproductions, and `previous_period::offset::tests`.
