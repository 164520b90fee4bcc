# Bugs 1781 and 1782: the default services of static pods and of CSV files

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** Each Node's API server was a service of its own, and `service:jobs` did not find `jobs.csv`.
- **Cause.** A static pod's name ends in its Node's, and `.csv` is not among the extensions of logs, which also decide what a glob reads.
- **Fix.** A static pod, which has a hash in place of a UID, takes its container's name if its own starts with that. The service also loses `.csv` and `.tsv`.
- **Cost.** Queries for the old names must change. The links in /var/log/containers do not show that a pod is static, and a sidecar keeps the pod's name.
- **Tests.** `service_is_the_name_without_suffixes`, and the two cases.
