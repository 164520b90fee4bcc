# 1513. After a crash, a live log that is cut short has no gap

- **Found by** the independent test of storage, run by a model.
- **Symptom.** The agent was killed 70 s after the last write, and the log lost its second half. The result was `complete` without those lines.
- **Cause.** Growth alone never stored the listing, so the cut file was longer than the stored one.
- **Fix.** The indexer stores it after growth, with an `fsync`, every 5 s, or 50 ms for each file, and at least once a minute.
- **Cost.** One small synced write in that interval while logs grow. Lines that were written in the last interval before a crash can still be cut without a gap.
- **Test.** `log_that_is_cut_short_in_a_crash_is_a_hole` in crates/storage/tests/store/deleted_logs.rs.
