# Bug 313: old padding

- **Found by** the independent test of log files, run by a model.
- **Symptom.** A restarted memory-mapped writer's lines were never found.
- **Cause.** At an unchanged size, only 64 KiB after the known end were read.
- **Fix.** All padding is read again after a change, and otherwise at 16 MiB/s, which is the cost.
- **Test.** `lines_after_old_padding_are_listed` in crates/logfiles/tests/files/identity.rs.
