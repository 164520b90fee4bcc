# Bug 1162: a frame with trailing spaces left its exception

**Found by** a model that ran the parser on variants of a log.

**Symptom.** In a stack trace whose lines repeat the header, such frames were events of their own.

**Cause.** The first frame is recognised by its last bytes.

**Fix.** Trailing white space is ignored for that.

**Test.** `a_frame_with_trailing_spaces_stays_with_its_exception`.

**Cost.** None.
