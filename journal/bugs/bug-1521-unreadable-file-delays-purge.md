# Bug 1521: one unreadable file keeps the index of every deleted log for 10 minutes

- **Found by** the independent test of storage, run by a model.
- **Symptom.** Beside another stream's `.zip` rotation, a deleted log's segment, with the copy of its errors, was still there after 30 s.
- **Cause.** `get_unused_timeout` is 600 s while the listing has any problem, in any stream.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `storage/unreadable_file_delays_purge.py` is expected to fail.
