# Bug 1125: a list of two checksums merged requests

**Found by** the independent test of the repairs, run by a model. The fix of bug 1082 caused it, and no release had it.

**Symptom.** `Verified [MD5, HEX16] request_id=UUID` put 21 requests into one trace.

**Cause.** Any 32 and 16 hex digits overrode the label.

**Fix.** They do so only without a space between them, which a printed list has.

**Test.** `a_list_of_two_checksums_is_no_trace_context`.

**Cost.** Without the space, such a list still equals a trace context.
