# Bug 2835: a steep incident on a failed node starts another group's alert

- **Found by** a model, as the cost of the fix of 2832.
- **Symptom.** With `payment` down and its errors 30 times as many, `checkout` pages.
- **Cause.** The failed node's part is taken to grow at most tenfold.
- **Status.** Open. Without a bound, that part hides real incidents (2832). The lines that tell the two apart are on the failed node.
- **Test.** `connectors/steep_incident_starts_alert_of_other_group.py`.
