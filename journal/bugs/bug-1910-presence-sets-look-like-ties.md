# A healthy broad pattern is truncated for ties that do not exist

- **Found by** the independent test of the core, run by a model.
- **Symptom.** "Too many traces have the same match time to list them all", although all match times differed.
- **Cause.** All tuples of a presence set get one time, and `join_page` took them for ties. The flag stayed when the join was repeated with all times.
- **Fix.** Ties count only outside the result's `inexact_times`.
- **Test.** `faults/presence_sets_truncate_healthy_result.py` in tests/reproductions.
