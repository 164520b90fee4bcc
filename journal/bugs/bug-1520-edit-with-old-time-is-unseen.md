# Bug 1520: an edit that restores the modification time of a file of over 64 MiB is not seen by the next query

- **Found by** the independent test of storage, run by a model.
- **Symptom.** For about 1 s after an edit and `touch -r`, the new word counted 0 and the old one 1, as `complete`.
- **Cause.** `Fingerprint::can_precede` takes the change for a rename, and `recheck_files` skips files past `MAX_PLAIN_BYTES` without a flag.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `storage/edit_with_old_time_is_unseen.py` is expected to fail.
