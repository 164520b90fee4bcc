# Bug 1782: `.csv` stays in the service's name

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `service:jobs` did not find `jobs.csv`.
- **Cause.** `.csv` is not among the extensions of logs, which also decide what a glob reads.
- **Tried and undone.** The service lost `.csv` and `.tsv`, which caused [bug 2795](bug-2795-renamed-service-loses-gap.md): see [bug 1781](bug-1781-default-services.md).
- **Status.** Open. `cases/field-service-name-csv-extension` is expected to fail.
