# Bug 1374: equal reports that quote a log line count once

- **Found by** the independent test of the fixes to files, run by a model.
- **Symptom.** Of three rotated runs with one report of a few KiB, only one was searched. It was never released.
- **Cause.** A fix for bug 1023 took any timestamp near a file's end for an event's, and so the files for copies.
- **Fix.** The timestamp must be that line's write time in the source, and the copy must be no known generation.
- **Test.** `equal_reports_that_quote_a_log_line_each_count` in crates/logfiles/tests/files/lookalikes.rs.
