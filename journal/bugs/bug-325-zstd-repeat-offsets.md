# Bug 325: stale repeat offset after a zstd checkpoint

- **Found by** the independent test of leads, run by a model.
- **Symptom.** An intact archive had false `damaged` and `gone` gaps.
- **Cause.** Replaying the blocks since the last full tables does not restore a repeat offset that those blocks only pass on. The check decoded one window, in which a long random line used no match.
- **Fix.** The replay runs twice, from different initial repeat offsets, and a made-up block then copies from all three. Equal output proves that none depends on the start. Otherwise there is no checkpoint there. Verifying more content was rejected, since a stale offset can be used at any distance. The checkpoint format has a new version.
- **Cost.** Stored checkpoints are recorded again, also those of gzip.
- **Test.** `zstd_checkpoint_restores_repeat_offsets_that_are_used_late` in crates/logfiles/tests/files/compression.rs.
