# Bug 1033: a tenant's UUID linked traces

**Found by** the independent test of answers, run by a model. The fix of bug 608 caused it, and no release had it.

**Symptom.** In `[trace_id=T] INFO c.e.Checkout - [TENANT] completed`, the tenant was a request ID, so a job's error was in 50 traces.

**Cause and fix.** Those of [bug 1032](bug-1032-checksum-outranks-request-id.md), with the roles exchanged.

**Test.** `a_value_at_the_start_of_the_message_is_no_id_if_the_logger_labels_its_ids`.
