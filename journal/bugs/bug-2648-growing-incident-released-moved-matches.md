# 2648: while an incident grew, a node's failure started another group's alert

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** All errors began in `payment`. After one of its nodes failed, `checkout` paged.
- **Cause.** Moved matches were bounded by the net decrease of the groups.
- **Fix.** The sampled timelines show which groups gain a node's matches ([design/alerts.md](../design/alerts.md)).
- **Cost.** Those groups' own incidents start later, with `InsituCoverage`. For a field that timelines lack, the bound does not grow with the total.
- **Tests.** connectors/rising_errors_start_alert_of_other_group.py, `a_failure_during_an_incident_starts_no_other_alert`.
