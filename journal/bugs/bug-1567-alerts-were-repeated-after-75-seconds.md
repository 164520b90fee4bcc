# 1567: alerts were repeated every 75 s

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** A restarted Alertmanager lacked an alert for 75 s.
- **Cause.** The slack for a slow evaluation was added to the limit of a minute.
- **Fix.** The limit applies to the sum.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/alert_is_repeated_after_75_seconds.py.
