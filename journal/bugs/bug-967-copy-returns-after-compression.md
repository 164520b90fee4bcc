# Bug 967: a dropped copy returns

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** Once the source of a dropped copy was compressed, each line was returned twice.
- **Cause.** A copy was compared only with files that had an identity, which a new archive lacks for one listing.
- **Fix.** Content that the last listing dropped is compared with new files too, also if it has been compressed itself.
- **Test.** `copy_adds_nothing_after_it_or_its_source_is_compressed` in crates/logfiles/tests/files/lookalikes.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `copy_adds_nothing_after_it_or_its_source_is_compressed`.
