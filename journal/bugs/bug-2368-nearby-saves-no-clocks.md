# Bug 2368: `trace ID --nearby` saved no clocks

- **Found by** the independent test of saved results, run by a model.
- **Symptom.** `--from` used 500 ms in place of a bound of 3 s, so the reverse order was `certain`.
- **Cause.** Only a query of one request collected the clocks of its traces.
- **Fix.** `--nearby` collects them too.
- **Cost.** None.
- **Test.** `traces/saved_nearby_lines_lose_skew_bound.py` of tests/reproductions.
