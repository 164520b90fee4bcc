# Bug 316: corrupt gzip of an indexed log

- **Found by** the independent test of log files, run by a model.
- **Symptom.** A search returned an altered line from an archive with one flipped bit, as `complete`.
- **Cause.** An archive took over the length and the marks of the plain file. Only the checkpoint pass verified its checksum, and files of up to 1 MiB have none. A larger one had the same fault until that pass.
- **Fix.** A small archive takes over nothing. A larger one is decoded to its end before the first read past its first 64 KiB, and then reports its damage to readers that knew its length.
- **Cost.** A fetch from a new archive that comes before the indexer decodes all of it, once, instead of half on average.
- **Test.** `corrupt_archive_of_a_known_file_returns_no_altered_bytes` in crates/logfiles/tests/files/compression.rs.
