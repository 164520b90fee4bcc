# 1575: a tail had no warning for a limited credential

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** No line in `{insitu="coverage"}` named the access groups.
- **Cause.** A tail got its warnings only from the final summary.
- **Fix.** A follower sends the access groups and the deleted logs of its first search as notices.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/tail_has_no_warning_for_limited_user.py.
