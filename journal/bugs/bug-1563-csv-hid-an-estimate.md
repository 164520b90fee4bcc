# 1563: CSV showed an estimated `--distinct` like an exact one

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** 59,800 for 60,000 users, without a mark.
- **Cause.** CSV had no column for `distinct_exact`, nor for a partly covered bucket.
- **Fix.** Rows end with `distinct_exact`, and with `covered_from` and `covered_to`. The earlier columns keep their positions.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/csv_drops_estimate_mark.py.
