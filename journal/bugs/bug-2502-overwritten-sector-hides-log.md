# Bug 2502: an overwritten first sector hid a log

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** After 512 random bytes at its start, a log's intact and new lines were missing from `complete` results.
- **Cause.** The fix of 2346 judged a file as shredded by its first KiB.
- **Fix.** Its last KiB must have no text either. The first pass of `shred` reaches that late, so in a rotation that has changed within 10 s the KiB before offset 32 KiB decides.
- **Cost.** One more read for a file with such a start. A rotation whose first 32 KiB are overwritten counts as shredded, with a `deleted` gap, if it is examined within those 10 s.
- **Tests.** `log_with_an_overwritten_start_is_still_read`, and the script.
