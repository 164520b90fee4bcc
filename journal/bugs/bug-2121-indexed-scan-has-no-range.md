# A query that reads indexed logs covers nothing at its timeout

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** `stats --distinct trace_id` with half of the time that it needs had the count 0, and named its healthy node `missing`.
- **Cause.** The slicer charged 1/160 for each indexed byte of any query without a regex. So the default window was one slice, also if the index saved no read.
- **Fix.** The first slice has a [limit on its planned cost](../design/short-queries-beside-broad-ones.md#the-first-slice). Past it, no block is read, and the scan starts again with short slices.
- **Cost.** Such a scan plans up to eight segments twice. A pattern's slices repeat up to a seventh of it, and a second round of `--top` cannot reuse the first one's counts.
- **Test.** `limits/indexed_scan_has_no_range_at_timeout.py` in tests/reproductions, and `cost_limit` in crates/scheduler.
