# Metric queries were truncated at a tenth of the documented samples

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** 200 series of 1,000 steps gave about 73,000 samples, with a warning.
- **Cause.** One aggregate of 8 MiB held all groups of all buckets.
- **Fix.** If an aggregate has dropped groups, `Call::run_count` counts parts of its window, as many as its groups and buckets suggest: at most 256 requests, 4 at once. `serve` keeps 40 bytes of each row, so 2 million fit in a request's memory. One bucket cannot be split, so about 50,000 series remain a stated limit.
- **Cost.** Such a query counts its window at least twice.
- **Test.** `connectors/loki_truncates_below_sample_limit.py` of tests/reproductions.
