# Bug 1171: archives in dated directories slow every query

- **Found by** the independent test of the changes since f0cb4ee, run by a model.
- **Symptom.** With Log4j's `2027-01/app-DATE-N.log.gz`, each query took 4 s of CPU.
- **Cause, fix and test.** Those of bug 1159. It now takes 0.03 s.
