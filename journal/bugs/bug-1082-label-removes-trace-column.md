# Bug 1082: a labelled request ID removed the trace column after the logger's name

**Found by** the independent test of parsing, run by a model. The fixes of bugs 1032 and 1067 reopened this part of bug 608.

**Symptom.** `c.e.Pay - [TRACE,SPAN] charged request_id=UUID` was not in its trace.

**Cause.** A label of either role excluded the column.

**Fix.** A pair of 32 and 16 hex digits counts unless the line has another trace ID.

**Test.** `a_trace_and_span_after_the_logger_count_beside_a_labelled_request_id`.

**What is left.** A single ID, or a pair of 64-bit IDs, has exactly the form of the checksum in bug 1032 or the list in bug 1067. Taking it would merge unrelated requests, so it is left out, as in f0cb4ee.

**Closed** by [the profile](../design/id-profile.md). Usual hex digits are the trace, and rare ones are dismissed. A UUID is undecided unless the logger labels its IDs, since a tenant has the same bytes. Test: `brackets_at_the_start_of_the_message_have_the_trace_if_that_is_usual`.
