# Bug 1393: copies of one record in files whose names differ only in a number are a `certain` `times 2`

- **Found by:** not recorded.
- **Symptom.** All 2,050 records were in both `app1.log` and `app2.log`, 1 to 3 ms apart. `times 2` had 50 `certain` matches for none, without a notice.
- **Cause.** `may_share_record` takes numbered paths for two instances, unless the timestamps overlap.
- **Status.** Open. Dropping that rule was rejected, since it would doubt every retry on another instance of a host: see [copies-of-one-record.md](../design/copies-of-one-record.md). The review of the project's records noted that in real copies most records have a twin, which a sample could show. That has not been tried.
- **Test.** `recorded/numbered_copies_are_certain_repetitions.py` and `known_issue_later_copy_in_a_numbered_file_is_no_certain_repetition` are expected to fail.
