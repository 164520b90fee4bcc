# Bug 1523: `patterns` gave different rows on unchanged logs

- **Found by** the independent test of storage, run by a model.
- **Symptom.** 20 different `complete` results in 30 runs.
- **Cause.** A masked template took its severity, and so its further merges, from the first template that reached it, in the order of a hash map.
- **Fix.** All replacements of a pass are merged before any is described.
- **Test.** `storage/patterns_rows_vary_between_runs.py`.
