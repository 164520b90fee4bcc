# Bug 1183: undated lines of another logger hid a file's timestamps

**Found by** the independent test of hosts with ordinary logs, run by a model.

**Symptom.** Records such as `INFO:shop:{"timestamp":…}` got the time of their file if most lines had no time. The fix of bug 604 caused it, and no release had it.

**Cause.** A majority of the first lines decided whether a time in a message counts.

**Fix.** It also counts if one of those messages is only a JSON object with a time. Undated lines before the first of several dated ones are a banner, and have no vote.

**Test.** `undated_lines_of_another_logger_hide_no_timestamps`.

**Cost.** In such a file, a time that a message only mentions dates its line, as in f0cb4ee.
