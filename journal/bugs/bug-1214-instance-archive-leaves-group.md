# Bug 1214: an instance's archive leaves its group

- **Found by** the independent test of the fixes on a fleet, run by a model.
- **Symptom.** `2027-01-08/worker-3.log` was served in the default group, although a group's source is `worker-*.log`.
- **Cause, fix and test.** Those of bug 1211.
