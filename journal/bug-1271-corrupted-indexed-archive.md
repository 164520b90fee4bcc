# Bug 1271: an archive that is corrupted after its first read gives altered lines

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** After one bit of an indexed gzip or zstd file flipped, exports had lines that were never logged, and were `complete`.
- **Cause.** A decoder that starts at a checkpoint cannot verify the archive's checksum.
- **Fix.** The checkpoints file has a CRC-32 for each 32 KiB of the archive, and each read verifies its blocks. A mismatch is a `damaged` gap until the file changes again.
- **Fault of the first version.** A mismatch in the first bytes after a checkpoint was `unreadable`. `bit_that_flips_directly_after_a_checkpoint_is_damage` tests that.
- **Rejected.** Reading the archive again when its change time moves. Each rotation renames all archives, and a failing disk changes no time.
- **Cost.** 8 bytes per 32 KiB of archive, and a checksum and a copy of the compressed bytes in each read. The time was not measured.
- **Left.** Archives without checkpoints. Verifying one takes a pass to its end for each fetched line, and for the head of each archive after a restart.
- **Tests.** `bit_that_flips_after_the_checkpoints_were_recorded_is_damage` and `known_issue_1271_bit_that_flips_in_an_archive_without_checkpoints_is_damage` in crates/logfiles/tests/files/compression.rs.
