# Bug 1223: a line entered another trace after its pair was lost in the fetch (partly open)

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** Trace X passes its ID as the request ID of trace Y. The node with that pair is killed during an export, and lines with only the request ID then appeared in X. The count was right, and the result `partial`.
- **Cause.** Each page of the fetch asked for the parents of its own traces' IDs. Without a parent, a request ID is taken for the equal trace ID.
- **Fix.** Before a fetch of over 128 traces, one round asks for those parents of all winners of the join. The coordinator keeps them with the links of the join, which outlast their node.
- **Left.** The node is down before that round, or before the only page. No reachable node then has the pair, and their logs equal those of a fleet without it, where the line does belong to X. So no rule is right for both. The same holds past the first 200,000 traces of an export, which are joined later.
- **Rejected.** Leaving such lines out beside a gap loses them wherever a proxy's request ID becomes the trace ID, which is the more common case.
- **Cost.** One more round for each join of such a query, in a fleet that has both pairs and lines with only a request ID.
- **Tests.** `exports::line_stays_out_of_a_trace_after_its_pair_is_lost`. `known_issue_1223_line_stays_out_of_a_trace_while_its_pair_is_missing` is expected to fail.
