# Bug 1028: a numbered Brotli archive is no gap

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** `api-out-1.log.br` was no gap under the source `api-out.log`.
- **Cause.** `.br` is no known compression suffix, so the file counted as a rotation of another log, `api-out-1.log`.
- **Fix.** It counts as that file's archive, like `.gz`.
- **Test.** `brotli_archive_with_a_number_in_its_stem_is_a_problem` in crates/logfiles/tests/files/lookalikes.rs.
