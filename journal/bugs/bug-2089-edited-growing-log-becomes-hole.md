# 2089. A growing log whose lines an edit shortens becomes a hole (fixed in part)

- **Found by** the independent test of the fixes to deleted logs, run by a model.
- **Symptom.** During a restart, a log gained 500 lines and `sed -i` removed a word from 100. It had every event, but its whole time was a hole.
- **Cause.** The shorter lines moved later timestamps before the old length, which the fix of 1515 takes for a cut that has grown again.
- **Fix.** The 256 KiB before the old length are searched for the bytes of the old end mark. If they occur once and have a timestamp, the file counts as a shorter rewrite that ends there.
- **Still open.** An edit that changes the last 1 KiB, or removes over 255 KiB, still gives the hole. Accepting the last known timestamp instead of the bytes would end that, but would hide a cut within the last second of a log in whole seconds.
- **Cost.** Two more reads of 256 KiB for such a log. As in any shorter rewrite, lines that the edit removes from the middle are no gap, and absences in the log's time are `possible`.
- **Test.** `growing_log_that_an_edit_shortens_is_a_hole_only_if_its_end_is_lost` in crates/storage/tests/store/deleted_logs.rs.
