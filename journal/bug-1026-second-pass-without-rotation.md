# Bug 1026: a log starts in the repeated hour without a recent rotation

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** A log that started in the second pass was dated an hour early if its predecessor was compressed much later, or if it had been empty for long.
- **Cause.** The only evidence was the predecessor's present modification time.
- **Fix.** Its last write time, which survives a compression, counts too.
- **Left.** A log that was empty, or an archive that the agent first sees after a late compression. The log's own modification time is also that of a first-pass log which is flushed or copied an hour later, as bug 616 found.
- **Test.** `a_late_compression_keeps_the_next_file_in_the_second_pass` and `known_issue_1026_empty_log_may_start_in_the_second_pass` in crates/storage/tests/rotation/zones.rs.
