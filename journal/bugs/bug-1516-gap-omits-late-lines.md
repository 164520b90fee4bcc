# 1516. A `deleted` gap starts at the file's first line, and not at its oldest

- **Found by** the independent test of storage, run by a model.
- **Symptom.** 500 lines that were dated before their file's first one vanished without a gap.
- **Cause.** The first event's time, which identifies the file, also began the gap.
- **Fix.** The record keeps the oldest known time too.
- **Cost.** None. The oldest time of a file that was neither indexed nor scanned is unknown.
- **Test.** `gap_has_the_times_of_late_lines_and_of_an_overlapping_log` in crates/storage/tests/store/deleted_logs.rs.
