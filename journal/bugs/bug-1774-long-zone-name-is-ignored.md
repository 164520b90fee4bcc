# Bug 1774: a zone's long name after a timestamp is ignored

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** Events with `Pacific Daylight Time` were 7 hours early, and their window found 0.
- **Cause.** The parser read offsets, abbreviations and IANA names, but no long names.
- **Fix.** A table has the usual long names. One that starts a sentence is no zone. Its fixed offsets caused [bug 2504](bug-2504-long-zone-name-in-summer.md).
- **Test.** `cases/time-ignored-zone-weblogic-long-name`. Also a test in `time_choices`.
