# Bug 1346: a coordinator of an earlier release ignores deleted logs

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** With a coordinator of f0cb4ee, absences in the time of an upgraded node's deleted log are `certain`, as they are in a fleet of that release.
- **Cause.** That release lacks the fix of bug 1258, in its coordinator and in its owners of a join.
- **No fix.** Its only signal is a gap, which would make every node with retention `partial`. The upgrade ends it, and the upgrade notes say so.
