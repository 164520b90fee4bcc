# Bug 1100: a database's message leaves its error in a container's log

**Found by** the independent test of parsing, run by a model. **It is open.**

**Symptom.** In CRI or Docker logs, `ERROR: duplicate key` and its `  Detail:` are an event of their own after a dated error.

**Cause.** The rule of bug 1039 applies after a timestamped text line. A container's lines follow the rules for stack traces, where a level starts an event.

**Not tried.** It was found when changes to framing could no longer be tested independently. Two earlier versions of this rule joined unrelated records (bugs 976 and 1039).

**Test.** `known_issue_1100_database_message_in_a_container`.
