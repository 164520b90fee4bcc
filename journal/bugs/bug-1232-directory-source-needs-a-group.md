# Bug 1232: a numbered log of a grouped directory source needs its namesake's group (open, as a part of 1227)

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** The directory has one group, and `*.log` with `worker.log` another. A user of only the first gets a gap instead of the live `jobs/worker1.log`. f0cb4ee returned the lines.
- **Cause.** The fix of 1225, for the reason of issue 1227.
- **Not undone,** since that reopens the leak. The entry of 1227 shows that the layout is ambiguous.
- **Test.** That of 1227 shows the cause with a source that has no group.
