# Bug 1100: a database's message leaves its error in a container's log

**Found by** the independent test of parsing, run by a model.

**Symptom.** In CRI or Docker logs, `ERROR: duplicate key` and its `  Detail:` are an event of their own after a dated error.

**Cause.** The rule of bug 1039 applies after a timestamped text line. A container's lines follow the rules for stack traces, where a level starts an event.

**Fix.** The rule of bug 1039 also applies after a container's line with its own timestamp, unchanged: a line that repeats the error's level belongs to it only if a database's detail follows.

**Test.** `a_database_message_stays_in_its_error_in_a_container`.

**Cost.** None. No event of the samples changed.
