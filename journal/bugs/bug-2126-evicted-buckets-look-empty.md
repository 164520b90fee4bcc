# A time series past 8 MiB shows busy buckets as empty

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** `stats --value duration_ms --step 1m --since 7d` had 6,925 unmarked rows with the count 0, for minutes with 150 requests.
- **Cause.** The aggregate evicted cells, and the rows filled their buckets as empty. Only rankings scanned again in parts.
- **Fix.** A series without groups is scanned in parts too, and is then exact. Every row of a series that still lacks cells is marked.
- **Cost.** About four more scans for such a series.
- **Test.** `series_past_the_size_limit_is_exact_or_marked` in the simulation, and `limits/evicted_buckets_are_shown_as_empty.py` in tests/reproductions.
