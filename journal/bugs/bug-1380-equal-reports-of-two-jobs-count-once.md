# Bug 1380: equal reports of two jobs count once

- **Found by** the independent test of the fixes to files, run by a model.
- **Symptom.** One of two equal reports was dropped if its last row had a time a multiple of 15 minutes before it was written, as among cron jobs. It was never released.
- **Cause.** An attempt at bug 1071 took that time for the write time in another zone.
- **Fix.** The attempt is undone. Accepting only one zone would still drop the report of a job that prints a row that has just been stored.
- **Test.** `equal_reports_of_two_jobs_that_end_with_a_recent_time_each_count` in crates/logfiles/tests/files/lookalikes.rs.
