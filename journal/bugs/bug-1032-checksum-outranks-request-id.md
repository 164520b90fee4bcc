# Bug 1032: a checksum outranked a labelled request ID

**Found by** the independent test of answers, run by a model. The fix of bug 608 caused it, and no release had it.

**Symptom.** In `[request_id=UUID] INFO c.e.Blobs - [MD5] served`, the checksum was the trace ID, so 20 requests were one trace.

**Cause.** A value at the start of a message lost only to a label of its own role. 32 hex digits have the role of a trace ID.

**Fix.** The value is added last. It is no ID if the header has the label of any ID, even an empty one, or if most of the file's first lines have a labelled ID. A label later in the line excludes it too, unless more of the first lines start with an ID than have a label.

**Test.** `a_value_at_the_start_of_the_message_is_no_id_if_the_logger_labels_its_ids`.

**Cost.** In a file without any labelled ID, such a checksum still has the form and position of `%logger - [%X{traceId}]`, and counts as a trace ID.
