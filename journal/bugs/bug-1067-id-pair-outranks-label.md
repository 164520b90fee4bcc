# Bug 1067: two IDs in brackets replaced a labelled trace ID

**Found by** the independent test of answers, run by a model. The fix of bug 608 caused it, and no release had it.

**Symptom.** `ERROR Merging [HEX16, HEX16] failed trace_id=T` was not in T.

**Cause.** A pair counted as the logger's trace and span, wherever it stood.

**Fix.** At the start of a message, it follows the rule of [bug 1032](bug-1032-checksum-outranks-request-id.md).

**Test.** `a_value_at_the_start_of_the_message_is_no_id_if_the_logger_labels_its_ids`.

**Cost.** A real pair there joins nothing if the header or most lines have a labelled request ID, as in f0cb4ee.
