# Bug 1337: startup output with three warnings hides the times of winston's lines

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** As bug 1307. f0cb4ee was right.

**Cause.** The fix of bug 1307 allows at most two lines with a level.

**Fix.** Only lines with winston's own header are evidence against its object. Unless a tenth of the first lines have that header without an object, an object with winston's `"timestamp":"…"` is the logger's.

**Tests.** `startup_output_with_three_warnings_hides_no_time`, and the control `a_logger_that_writes_plain_lowercase_lines_has_no_time_in_an_object`.

**Cost.** After such startup output, another logger's `info: got {"timestamp":"…"}` takes its payload's time, as in f0cb4ee. That file has the same bytes as winston's.
