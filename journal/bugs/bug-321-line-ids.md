# Bug 321: line IDs that change or are used again

- **Found by** the independent test of the index, and the review of the records, run by a model.
- **Symptom.** An ID that was derived from an incomplete first line changed with an index rebuild. A truncated log that started with the same dated banner reused its IDs for other lines.
- **Cause.** Only the index directory kept IDs. A retired ID was avoided only by a file without a date in its first lines.
- **Fix.** The IDs are outside the index since bug 812. A retired ID comes back only for content that is equal up to its second line with a time, as when a file is moved away and back.
- **Test.** `restart_with_a_dated_banner_gets_a_new_id_but_a_returned_file_does_not` in crates/logfiles/tests/files/lookalikes.rs, and that of bug 812.
