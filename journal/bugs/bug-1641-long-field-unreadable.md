# 1641. A long field was shown two characters to a line

**Found by** the independent test of the web UI's results, run by a model.

**How it showed.** A stack trace of 3,500 characters had a column of 21 px at 1280 × 720.

**Cause.** Two empty elements stood in for `filter` and `exclude`, and each got the width of a name. With the links, the column still had only 20 characters.

**Fix.** A value of over 40 characters or of several lines has the inspector's whole width below its name, and scrolls after 20 lines.

**Cost.** None.

**Test.** `crates/server/tests/reading.test.js`.
