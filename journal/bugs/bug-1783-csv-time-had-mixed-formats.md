# CSV's `time` mixed the loggers' formats

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `--fields time` had epoch milliseconds, local times and Apache's dates in one column.
- **Cause.** A chosen column had the logged text.
- **Fix.** In CSV, `time` is the event's time in UTC.
- **Cost.** The logged text needs its own field's name.
- **Test.** `inputs/csv_time_column_has_mixed_formats.py` of tests/reproductions.
