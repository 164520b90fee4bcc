# Bug 1309: a child preceded the parent that its line named

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** With 200 ms of skew, a line with `trace_id`, `span_id` and `traceparent` preceded its parent. So did one whose `ParentId` is a `traceparent` or lacks leading zeros.

**Cause.** A carrier supplies the parent only if it also supplies the trace, and `parentId` needs 16 digits.

**Fix.** A parent's field may hold a `traceparent`. Test: `a_parent_id_may_be_a_traceparent`.

**Second fix.** Beside a span ID, a `parentId` of 13 to 15 hex digits with a letter is the parent. So is the span in `req.headers.traceparent` or `http_traceparent`, which a server has received, if the trace is the same and the span is another. Test: `a_received_traceparent_or_an_unpadded_id_is_the_parent`.

**Third fix.** Under any other name, the header that a server received and the one that a client sends give the same record. The second names a child, so taking it would reverse a right order. A node cannot tell whether it matters,
and flagging every such line would flag ordinary request logs. So the client, which has the stitched trace, adds an `ambiguous` gap if the named span starts later on another node and does not name this span as its parent.
It finds the header in the line's text, so the format of lines is unchanged. Test: `a_traceparent_is_a_gap_if_its_other_reading_reorders_the_spans`.

**Fourth fix.** A sent header whose child precedes its caller by clock skew has the order of an ordinary received header. The clocks tell them apart: a child cannot start earlier by more than their error,
which is about 1 ms once they are measured. Within it, the line has the gap too, unless the earlier span is the longer one or names a parent. The test moved into the stitching, which has the clocks and
also runs for `--by first_error`. Test: `undecided_traceparent_is_a_gap_in_timelines_and_groups`.
