# Bug 1346: a coordinator of an earlier release ignores deleted logs

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** With a coordinator of f0cb4ee, absences in the time of an upgraded node's deleted log are `certain`, as they are in a fleet of that release.
- **Cause.** That release lacks the fix of bug 1258, in its coordinator and in its owners of a join.
- **First decision: no fix.** Its only signal is a gap, which seemed to make every node with retention `partial`.
- **Fix.** A node reports a `version` gap if a deleted log may refute an absence. From 0.3.0 on, a coordinator drops such a gap unless some node is older, so only a fleet with f0cb4ee gets it. A `gone` gap was rejected: a node does not know its coordinator's release.
- **Test.** `absence_is_not_certain_through_a_coordinator_that_ignores_deleted_logs`.
- **Former tests.** Commit 7d099d52 replaced or removed `absence_is_not_certain_through_a_coordinator_that_ignores_deleted_logs`.
