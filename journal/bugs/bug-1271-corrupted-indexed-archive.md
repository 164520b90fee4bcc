# Bug 1271: an archive that is corrupted after its first read gives altered lines

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** After one bit of an indexed gzip or zstd file flipped, exports had lines that were never logged, and were `complete`.
- **Cause.** A decoder that starts at a checkpoint cannot verify the archive's checksum.
- **Fix.** The checkpoints file has a CRC-32 for each 32 KiB of the archive, and each read verifies its blocks. A mismatch is a `damaged` gap until the file changes again.
- **Fault of the first version.** A mismatch in the first bytes after a checkpoint was `unreadable`. `bit_that_flips_directly_after_a_checkpoint_is_damage` tests that.
- **Rejected.** Reading the archive again when its change time moves. Each rotation renames all archives, and a failing disk changes no time.
- **Cost.** 8 bytes per 32 KiB of archive, and a checksum and a copy of the compressed bytes in each read. The time was not measured.
- **Second fix.** An archive without checkpoints is hashed as it is decoded, in ranges that double from 128 KiB to 4 MiB, and the state keeps the hashes. A later read compares the ranges that it has touched. A pass to the end for each fetched line was rejected.
- **Fault of its first version.** Hashing by separate reads made the first pass read the file twice, which `new_archive_is_decoded_once_and_its_copy_never` showed.
- **Cost of that.** About 20 bytes of state per 4 MiB of such an archive. Later passes read its compressed bytes twice, and decode them once.
- **Tests.** `bit_that_flips_after_the_checkpoints_were_recorded_is_damage` and `bit_that_flips_in_an_archive_without_checkpoints_is_damage` in crates/logfiles/tests/files/compression.rs.
