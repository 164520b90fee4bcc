# Bug 109: `fields` counts deleted logs

- **Found by** the independent test of the index, run by a model.
- **Symptom.** After retention deleted two of four rotations, `fields` still counted their events.
- **Cause.** A merge copies the row count of each shape, also for the extents that it drops.
- **Fix.** The counts are used only if they add up to the rows of the segment's blocks. That also covers the segments that are already on disk.
- **Cost.** `fields` reads the rows of such a segment.
- **Test.** `field_counts_lack_the_events_of_files_that_a_merge_has_dropped` in crates/storage/tests/store/indexer.rs.
