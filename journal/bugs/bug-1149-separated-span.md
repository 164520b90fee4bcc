# Bug 1149: a trace and a span ID with a longer separator joined nothing

**Found by** the independent test of the changes, run by a model.

**Symptom.** `c.e.Pay - [TRACE] [SPAN] charged request_id=UUID` was not in its trace.

**Cause.** The fix of bug 1125 allowed only a separator of one byte.

**Fix.** That limit holds only after a word, as in `Verified [MD5, HEX16]`. A pair that starts the message counts with any separator.

**Test.** `a_trace_and_span_that_start_the_message_count_beside_a_labelled_request_id`.

**Cost.** A message that starts with checksums of exactly 32 and 16 digits is read as a trace context.
