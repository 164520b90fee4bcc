# Bug 1259: a late compression moves times of day

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** Logback compressed Friday's log on Monday, and all its lines moved two days ahead.
- **Causes.** The cached format kept the date of the file's old name. And the dates rested on the archive's modification time, although the agent had recorded the last write.
- **Fix.** The format follows a rename. The recorded time counts if the agent saw the whole content in a plain file.
- **Left.** An archive without a date in its name, whose last lines the agent never saw uncompressed, has only its modification time. docs/reference/sources.md says so, and results have a notice.
- **Test.** `times_of_day_keep_their_dates_if_they_are_compressed_days_later` in crates/storage/tests/rotation/times.rs.
