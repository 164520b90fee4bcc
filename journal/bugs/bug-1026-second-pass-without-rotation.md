# Bug 1026: a log starts in the repeated hour without a recent rotation

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** A log that started in the second pass was dated an hour early if its predecessor was compressed much later, or if it had been empty for long.
- **Cause.** The only evidence was the predecessor's present modification time.
- **Fix.** Its last write time, which survives a compression, counts too.
- **Two readings.** A log that was empty, or an archive that the agent first sees after a late compression. The log's own modification time is also that of a first-pass log which is flushed or copied an hour later, as bug 616 found. Such a file is an `ambiguous` gap in both hours, unless a later file has lines of the first pass.
- **Tests.** `a_late_compression_keeps_the_next_file_in_the_second_pass`, `a_file_that_may_start_in_either_pass_is_a_gap_in_both_hours` and `a_file_whose_pass_is_known_has_no_gap`.
