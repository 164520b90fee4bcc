# Bug 1128: new archives block queries

- **Found by** the independent test of edits and copies, run by a model.
- **Symptom.** After six indexed xz rotations were copied, queries with a timeout of 1 s lacked the node for 5 to 7 s. With f0cb4ee it was 2 to 3 s.
- **Cause.** A snapshot verifies new archives before it knows the query's window. The fix of bug 808 probably adds one decoding to that.
- **Not tried.** Verifying a file when a query first uses its index.
- **Test.** `known_issue_1128_new_archive_is_decoded_only_by_queries_that_need_it` in crates/storage/tests/store/host.rs.
