# Bug 1782: `.csv` stays in the service's name

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `service:jobs` did not find `jobs.csv`.
- **Cause.** `.csv` is not among the extensions of logs, which also decide what a glob reads.
- **Fix.** The service also loses `.csv` and `.tsv`. Queries for the old names must change. It was fixed with [bug 1781](bug-1781-default-services.md).
- **Test.** `cases/field-service-name-csv-extension`. Also `service_is_the_name_without_suffixes`.
