# Bug 2503: an edit of a log that ends with a `panic:` was a hole

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** After `sed -i`, all lines were returned, but results stayed `partial`.
- **Cause.** The fix of 2081 looks for the log's last known time among the new file's timestamps. That time was the write time of the `panic:`.
- **Fix.** The listing records whether its last time is a write time, in one more bit of a stored byte. The end of such a log counts as replaced only if later events already follow it.
- **What failed.** The new file alone cannot decide: a banner in place of lost lines also is undated text at the old length. Reading the last timestamp would cost 256 KiB for each such log in each listing.
- **Left.** 2455 reads that timestamp once, for a live log. Without it, an edit is still a hole if the service logs again before the next listing.
- **Tests.** `edit_of_a_log_that_ends_without_a_timestamp_is_no_hole`, and the script.
