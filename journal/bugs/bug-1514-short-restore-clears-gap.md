# 1514. Restoring only the start of a deleted log removes its whole gap

- **Found by** the independent test of storage, run by a model.
- **Symptom.** A backup with 1,000 of 4,000 lines turned `partial` into `complete`.
- **Cause.** A deletion was dropped as soon as its ID was listed.
- **Fix.** The record keeps the length and the end mark, and the gap lasts until the file has that mark. See [the design](../design/deleted-gaps.md#a-record-only-grows).
- **Cost.** A restored archive is decoded once for that check.
- **Test.** `each_returned_line_is_returned_again_or_lies_in_a_gap` in crates/storage/tests/store/deleted_logs.rs.
