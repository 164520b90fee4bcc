# In syslog, a warning of java.util.logging is an error

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** `level:warn` found none, and `level:error` all.
- **Cause.** The lines were joined since the fix of bug 1948, but the second line's level was not read behind its header.
- **Fix.** `review_level` reads it from the unwrapped output.
- **Cost.** One more header is parsed for each wrapped event that has several lines and no level.
- **Test.** `the_level_on_the_second_line_holds_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
