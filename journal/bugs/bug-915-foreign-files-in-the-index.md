# Bug 915: the index deletes other programs' files

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The agent deleted `202701081200.partial` in `index.directory`. The `*.tmp` that the known issue named was never deleted.
- **Cause.** Any 12 to 16 digits passed for the hexadecimal ID of a segment.
- **Fix.** Only an ID that some release can have assigned is deleted: a small count, or the microseconds of a time after 2023.
- **Test.** `files_of_other_programs_are_kept` in crates/storage/tests/store/index_files.rs, whose names now have the extensions that the index uses.
