# 1515. A log that is cut short and outgrows its old length has no gap

- **Found by** the independent test of storage, run by a model.
- **Symptom.** A log lost 2,000 lines and gained 2,500 during a restart, and was `complete`.
- **Cause.** Any new file with the same first time that was not shorter counted as a rewrite.
- **Fix.** Without the old end mark, the timestamps at the old length decide: later ones than the log had show a cut. See [the design](../design/deleted-gaps.md#a-record-only-grows).
- **Cost.** One read of 256 KiB for each rewritten log.
- **Test.** `each_returned_line_is_returned_again_or_lies_in_a_gap` in crates/storage/tests/store/deleted_logs.rs.
