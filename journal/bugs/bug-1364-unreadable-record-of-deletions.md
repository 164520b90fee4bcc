# Bug 1364: an unreadable record of deleted logs counted as empty

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** With `files/deleted-logs-v1` owned by another user, absences in a deleted log's time were `certain` again.
- **Cause.** Every error of the read gave an empty list.
- **Fix.** A file that exists but cannot be read or decoded stands for a deleted log of all times up to its last write. It is synced before its rename, so that a power loss does not cause that.
- **Test.** `absence_is_not_certain_if_the_record_of_deletions_is_damaged`.
- **Cost.** One sync whenever the file is stored.
