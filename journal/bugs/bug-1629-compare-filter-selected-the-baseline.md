# The `filter` of a `compare` row also selected the baseline's value

- **Found by** the independent test of traces, run by a model.
- **Symptom.** `currency=gbp` selected the 400 events with `gbp` or `GBP`, for a row of 50.
- **Cause.** Values are counted byte by byte, and `=` ignores letter case and trailing zeros.
- **Fix.** If `=` would select another value of the samples, the filter is an anchored regex.
- **Cost.** One test of the field's values for each row.
- **Test.** `traces/compare_filter_selects_other_values.py` of tests/reproductions.
