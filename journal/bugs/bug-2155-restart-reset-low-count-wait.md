# 2155: each restart of an agent reset the wait of a `<` alert

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** Beside short retention the alert never started.
- **Cause.** An undecided evaluation dropped the start of the wait.
- **Fix.** It keeps it, unless the count is high.
- **Cost.** None.
- **Tests.** connectors/low_count_alert_restarts_its_wait.py, and crates/server/src/alerts/state/tests.rs.
