# Bug 1244: a container's Python exception ended at its message's second line

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** The errors of psycopg, SQLAlchemy and pydantic, and the tagged lines of Rails, lost their level and trace.

**Cause.** After a stack frame, only lines with the form of a stack trace continued the event.

**Fix.** Text after a Python exception is tentative, and a chained traceback or a known line of those libraries confirms it. A repeated ID continues an error in a container too.

**Test.** `an_exception_in_a_container_has_all_lines_of_its_message`.

**Attempts.** Joining every line within 1 ms was rejected: a `print` after `traceback.print_exc()` has the same bytes and times. So any other unindented line after the last exception still starts an event.
