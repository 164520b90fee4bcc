# Bug 1191: a glob skips Log4j's archived rotations

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** Under `*.log`, `archive/app-1.log` was not read, without a gap.
- **Cause, fix and test.** Those of bug 1190.
