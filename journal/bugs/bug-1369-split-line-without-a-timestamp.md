# Bug 1369: a split line without a timestamp stays two events

- **Found by** the independent test of faults, run by a model.
- **Symptom.** After `copytruncate` between `dec` and `lined` in a log without timestamps, `declined` had no match.
- **Cause.** The fix of bug 1040 required a timestamp in the older file.
- **Fix.** Without one, the halves join if the older file has a whole line, its last write was within a minute, and the files start differently. That keeps the runs of a job that writes no final newline apart.
- **Cost.** If such a job writes several lines, and runs again within a minute with another start, two lines join, as they would in one file.
- **Replaced.** That cost was bug 1390: see [its entry](bug-1390-run-without-a-newline.md).
