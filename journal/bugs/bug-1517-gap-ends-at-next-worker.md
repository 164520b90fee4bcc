# 1517. The gap of an unindexed worker's log ends where the next worker's log starts

- **Found by** the independent test of storage, run by a model.
- **Symptom.** A log of 5,000 s left a gap of 5 s.
- **Cause.** An estimated end stopped at the next file's first time, also where files overlap.
- **Fix.** It is the modification time. Only a rotation that was written within a minute, and well after the next file began, ends at that file's start: it is a copy.
- **Cost.** The gap of an unindexed file whose modification time is later than its events is longer.
- **Test.** `gap_has_the_times_of_late_lines_and_of_an_overlapping_log` in crates/storage/tests/store/deleted_logs.rs.
