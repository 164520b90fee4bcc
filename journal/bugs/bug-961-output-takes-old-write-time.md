# Bug 961: new output takes a deleted rotation's time

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** Today's `backup.log` had the write time of the deleted `backup.log.2`, which had the same text.
- **Cause.** Within a stream, equal bytes were enough.
- **Fix.** The rule of bug 960 holds within a stream too.
- **Test.** `new_log_does_not_take_the_id_of_a_deleted_file_with_its_text` in crates/logfiles/tests/files/lookalikes.rs.
