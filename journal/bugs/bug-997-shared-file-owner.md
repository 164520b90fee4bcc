# Bug 997: a shared file's owner lacks the other reader's matches

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** `service:billing or level:error` counted an exact 0 for 10, if only the file's second reader called it `billing`.
- **Cause.** The fix of bug 801 gave the file to the first reader whose fields did not rule the filter out.
- **Fix.** The readers report what their fields decide about each predicate. The owner is one that finds all the others' matches. Without one, the readers have a gap.
- **Cost.** Such a query starts once more.
- **Test.** `file_that_two_nodes_read_is_returned_once` in crates/insitu/tests/end_to_end/coverage.rs.
