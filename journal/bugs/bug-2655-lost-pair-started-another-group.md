# 2655: the loss of the pairs of IDs started another group's alert

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** Each request became two matches in two groups, and the second paged.
- **Cause.** Duplicates were bounded within each group, and no group decreased.
- **Fix.** A node with a pair has the groups of all other steps' events as targets ([design/alerts.md](../design/alerts.md)).
- **Cost.** That of bug 2648.
- **Tests.** connectors/lost_pair_starts_alert_of_other_group.py, `a_failure_during_an_incident_starts_no_other_alert`.
