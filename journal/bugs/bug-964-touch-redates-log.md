# Bug 964: `touch` dates an undated log anew

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** After `touch` and `chown`, or `touch` and a read, old lines had the current time.
- **Cause.** The fix of bug 309 recognised `touch` only while all three times were equal.
- **Fix.** A rewrite needs evidence: an access time before the modification time, or a new file.
- **Cost.** A rewrite in place with the same text keeps the old time if another program reads it before the next listing. Its bytes and times equal those after `touch` and a read, and redating a whole log is the worse error.
- **Test.** `touched_log_keeps_its_id_after_a_change_of_mode_or_a_read` in crates/logfiles/tests/files/lookalikes.rs.
