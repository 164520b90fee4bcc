# Bug 609: brackets or quotes around an ID made a second trace

**Found by** the independent test of parsing, run by a model.

**Symptom.** `traceId=[…]` and Serilog's inner quotes did not join the bare ID.

**Cause.** Only the braces of a GUID were removed.

**Fix.** Any nesting of brackets and quotes, also after `Some` or `Optional`, is removed from trace, request and span IDs, in logs and in queries.

**Test.** `brackets_and_quotes_are_no_part_of_an_id`, in crates/formats/tests/formats/headers.rs.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule made `[FILTERED]` an ID. Only text with a digit, or hex, is unwrapped now.
