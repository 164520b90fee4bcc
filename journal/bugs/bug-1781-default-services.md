# Bugs 1781 and 1782: the default services of static pods and of CSV files

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** Each Node's API server was a service of its own, and `service:jobs` did not find `jobs.csv`.
- **Cause.** A static pod's name ends in its Node's, and `.csv` is not among the extensions of logs, which also decide what a glob reads.
- **Tried and undone.** A static pod, which has a hash in place of a UID, took its container's name if its own started with that, and a service lost `.csv` and `.tsv`. The records of deleted logs keep the old names, so a filter on a new name lacked their gaps after an upgrade ([bug 2795](bug-2795-renamed-service-loses-gap.md)). Queries for the old names matched nothing, and by the code, two static pods with one container name became one service. A new attempt must first convert those records.
- **Status.** Open. `cases/field-service-static-pod-api-server` and `cases/field-service-name-csv-extension` are expected to fail.
