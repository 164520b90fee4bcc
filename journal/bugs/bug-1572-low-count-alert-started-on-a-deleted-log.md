# 1572: a `<` alert started when a log was deleted

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** It fired with 10 of 110 matches.
- **Cause.** It took `count.exact` for an upper bound, which a deleted log of a complete node leaves true.
- **Fix.** Deleted logs that may match leave the condition undecided. Since retention has no end, the alert starts once that has lasted for both `hold` and the window's length. For Grafana's alert rules, such nodes count as partial.
- **Cost.** Where logs of the window are always being deleted, a `<` alert starts an hour late, with `InsituCoverage` meanwhile.
- **Tests.** tests/reproductions/scripts/connectors/low_count_alert_starts_on_deleted_log.py. `a_deletion_starts_no_alert_and_retention_prevents_none` in crates/server/src/alerts/state/tests.rs, and crates/insitu/tests/end_to_end/caveats.rs.
