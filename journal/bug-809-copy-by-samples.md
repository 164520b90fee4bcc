# Bug 809: copy by samples

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** A file that differed in one middle line was dropped as a copy.
- **Cause.** Only samples were compared.
- **Fix.** The whole shared range is hashed once, and the hash is kept. Cost: one listing reads both files. Left: a copy of over 32 MiB is sampled until it has been idle for 5 s, and lines between NUL holes past 64 MiB can still be skipped.
- **Test.** `file_that_differs_between_the_samples_is_no_copy` in crates/logfiles/tests/files/identity.rs.
