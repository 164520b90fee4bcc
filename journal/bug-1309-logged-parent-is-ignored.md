# Bug 1309: a child preceded the parent that its line named

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** With 200 ms of skew, a line with `trace_id`, `span_id` and `traceparent` preceded its parent. So did one whose `ParentId` is a `traceparent` or lacks leading zeros.

**Cause.** A carrier supplies the parent only if it also supplies the trace, and `parentId` needs 16 digits.

**Fix.** A parent's field may hold a `traceparent`. Test: `a_parent_id_may_be_a_traceparent`.

**Partly open.** No fix was tried for the rest. A `traceparent` beside the line's own IDs may be an outgoing call's, whose span is a child, and a short `parentId` is often an entity's. One under `req.headers` could count. Test: `known_issue_1309_traceparent_beside_a_trace_id_supplies_no_parent`.
