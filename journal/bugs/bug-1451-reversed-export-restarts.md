# Bugs 1451, 1456 and 1457: a reversed export started again instead of resuming

- **Found by** the independent test of faults, run by a model.
- **Symptom.** After a failover or a paused reader, `search --reverse --limit all` lacked the 20,000 lines of a deleted log and was `complete` (1451). It gave up nodes that were still starting (1456), and ignored `cancel` (1457).
- **Cause.** The client ran a new query, and compared only the lines that it already had. That query had none of the first one's count, digests, lengths or ID.
- **Fix.** A reversed search has the same cursor as any other. Three places needed the direction: which cursor is later, which lost files are still needed, and the keys ahead of the cursor. The second implementation is deleted.
- **Mistakes.** The fix first required feature level 4 for a resumption (2001), and left out lines that are dated ahead (2007).
- **Tests.** In `resumption`: `reversed_export_has_a_gap_only_for_a_deleted_log_that_it_still_needs`, and the undated line that crosses the cursor. The scripts of 1456 and 1457 are in tests/reproductions. `promises::combined_faults` has a reversed export too.
