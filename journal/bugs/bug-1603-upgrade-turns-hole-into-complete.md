# 1603. A hole in the logs of an upgraded node leaves it `complete`

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A rotation that was deleted during the upgrade from 0.3.0 gave an exact count of 6 of 9.
- **Cause.** Only an entry with fields could be a hole, and 0.3.0 stored none.
- **Fix.** The stream's hash, which it did store, finds the older rotations and the path.
- **Cost.** None.
- **Test.** tests/reproductions/scripts/operations/upgrade_turns_hole_into_complete.py.
