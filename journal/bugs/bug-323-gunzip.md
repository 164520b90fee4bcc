# Bug 323: gunzip

- **Found by** the independent test of leads, run by a model.
- **Symptom.** During `gunzip`, 21,230 of 600,000 lines were found.
- **Cause.** Any recent archive beside its plain name was taken for a compression in progress.
- **Fix.** It must also have been created and written after the plain file. Cost: one pass over an archive that is being extracted.
- **Test.** `archive_is_read_while_it_is_extracted` in crates/logfiles/tests/files/identity.rs.
