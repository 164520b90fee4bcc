# Bug 304: rename to other stream

- **Found by** the independent test of log files, run by a model.
- **Symptom.** After a rename to `app-1.log`, `--follow` and resumed exports repeated or skipped lines.
- **Cause.** An ID passed only to a stream of the same name without a live file.
- **Fix.** Any new file takes the ID of vanished content that it holds, given the same inode, a derived name, the same modification time or dated events.
- **Test.** `file_keeps_its_id_under_any_name` in crates/logfiles/tests/files/identity.rs.
