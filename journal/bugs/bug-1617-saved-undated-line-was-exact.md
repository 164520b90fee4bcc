# `--from` took the estimated time of an undated line as exact

- **Found by** the independent test of traces, run by a model.
- **Symptom.** The true order found nothing, and the reverse was `certain`.
- **Cause.** NDJSON had no bounds, and the store took the resolution of a parse of the line alone.
- **Fix.** Each event has its resolution in `parse`. In an older file, a line without a recognised timestamp has no bounds.
- **Cost.** See [what a saved result keeps](../design/saved-evidence.md).
- **Test.** `traces/saved_result_dates_undated_events.py` of tests/reproductions, and `ndjson::saved_resolutions_keep_their_meaning`.
