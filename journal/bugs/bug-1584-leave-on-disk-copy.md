# Bug 1584: `node leave` on a copy of a disk terminated the original

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The hook of a refused copy terminated the running member, which never returned.
- **Cause.** The command signed with whichever key the directory had.
- **Fix.** It refuses if the member's agent answers while no agent holds the directory's lock.
- **Cost.** If the original is down or cut off, or the copy's agent is just starting, the hook still succeeds. The original then has a gap, and in an ephemeral pool returns within 14 minutes (bug 1582).
- **Tests.** `operations/leave_on_disk_copy_terminates_original.py`.
