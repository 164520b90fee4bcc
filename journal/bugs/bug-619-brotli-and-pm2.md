# Bug 619: a Brotli archive and pm2's rotations were left out

**Found by** the independent test of parsing, run by a model.

**Symptom.** `api.log.2.br` was no gap, and `api-out__2026-03-04_10-00-00.log` was not read.

**Cause.** Neither name was known, and Brotli has no header.

**Fix.** Two underscores may precede a date. `.br` after a number or a log extension is a rotation, and binary content under it is an `unreadable` gap.

**Test.** `rotation_suffixes_are_stripped` in crates/logfiles/src/names.rs, and the test of unsupported formats in crates/logfiles/tests/files/discovery.rs. Only the original cases were run without the fix.

**Cost and attempts.** `.br` alone is not stripped, since logs are named after domains.
