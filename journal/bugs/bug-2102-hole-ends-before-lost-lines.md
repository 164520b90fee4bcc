# Bug 2102: in a log with whole seconds, the hole of `copytruncate` ends just before its lost lines

- **Found by** the second independent test of the core, run by a model.
- **Symptom.** 100 lines of 16:24:00 were destroyed, and `--since 16:24` was `complete`. `--step 1m` marked 16:23.
- **Cause.** A hole ended at the next file's first timestamp, exclusive, although lost lines in whole seconds have that very time.
- **Fix.** The hole includes that time.
- **Test.** `faults/hole_ends_before_its_lost_lines.py`.
