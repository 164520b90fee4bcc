# Bug 314: move to subdirectory

- **Found by** the independent test of log files, run by a model.
- **Symptom.** A move into a subdirectory changed all event IDs.
- **Cause.** Short undated files, and targets with a live file, got no ID from another stream.
- **Fix.** The rule of bug 304.
- **Test.** `file_keeps_its_id_under_any_name` in crates/logfiles/tests/files/identity.rs.
