# Bug 1291: a rotated file that is unreadable is reported as deleted

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** A query sometimes had a `gone` gap for a file that existed and was unreadable.
- **Cause.** A reader whose file was renamed looks for it in a new listing, which has no unreadable files.
- **Fix.** The gap is `unreadable` if the state still has the file's identity, or an unreadable file of its log has its modification time.
- **Test.** `rotated_file_that_is_unreadable_is_not_gone` in crates/logfiles/tests/files/undated.rs.
- **Related lead.** `gone` gaps under `copytruncate` showed only where the writer could append between the copy and the truncation, which destroys lines. With the writer locked out, 1,839 queries had none.
