# Bug 1416: a job's second run of a dated table is dropped

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A job printed the same 1,500 lines, dated 40 days ago, into a second file. The count was 1,500 for 3,000, as `complete`.
- **Cause.** The decision table takes equal dated text for a copy. `may_repeat_old_dates` spares only text under 64 KiB.
- **Status.** Open. Making longer text `ambiguous` was proposed, since an ordinary `copy` has current dates. No attempt at a fix is recorded. The table is in [copies-and-runs.md](../design/copies-and-runs.md).
- **Test.** `recorded/repeated_dated_table_drops_run.py` is expected to fail.
