# Bug 1071: a copy with a long banner counts twice

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A small log with 2 KB of undated text before its dated lines counted twice after `cp`.
- **Cause.** Only the first KiB was searched for dates.
- **Fix.** Once a new file is proven to repeat another, its first 64 KiB are searched.
- **Test.** `dated_lines_after_a_long_banner_prove_a_copy` in crates/logfiles/tests/files/lookalikes.rs.
