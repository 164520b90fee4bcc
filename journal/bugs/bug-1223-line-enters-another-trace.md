# Bug 1223: a line enters another trace after its pair is lost in the fetch (open)

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** Trace X passes its ID as the request ID of trace Y. The node with that pair is killed during an export, and lines with only the request ID then appeared in X. The count was right, and the result `partial`.
- **Cause.** Each page of the fetch asked for the parents of its own traces' IDs. Without a parent, a request ID is taken for the equal trace ID.
- **Failed attempt.** Before a fetch of over 128 traces, one round asked for those parents of all winners. That fixed this case, but cost exports without any fault a node (bug 1297) or 529 MB (bug 1311), and was undone.
- **Why no rule closes it.** Once the node is down, no reachable node has the pair. Their logs equal those of a fleet without it, where the line does belong to X.
- **Rejected.** Leaving such lines out beside a gap loses them wherever a proxy's request ID becomes the trace ID, which is the more common case.
- **Test.** `known_issue_1223_line_stays_out_of_a_trace_after_its_pair_is_lost` is expected to fail.
