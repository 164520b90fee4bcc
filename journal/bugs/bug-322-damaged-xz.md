# Bug 322: lines before the damage of xz and bzip2

- **Found by** the independent test of log files, run by a model.
- **Symptom.** An xz file with a flipped bit in its footer gave 0 of the 300 lines that `xzcat` prints.
- **Cause.** The libraries' `read` returns the error in place of the bytes that the same call has decoded.
- **Fix.** Their output counters give that number, and the error follows in the next read.
- **Test.** `xz_and_bzip2_give_all_content_before_the_damage` in crates/logfiles/tests/files/compression.rs.
