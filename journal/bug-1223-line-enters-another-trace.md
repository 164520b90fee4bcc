# Bug 1223: a line enters another trace after its pair is lost in the fetch (open)

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** Trace X passes its ID as the request ID of trace Y. The node with that pair is killed during an export, and lines with only the request ID then appear in X. The count is right, and the result is `partial`.
- **Cause,** from reading the code: the fetch finds no parent, and then takes the request ID for a trace ID, as it must where no pair exists.
- **No fix was tried.** Leaving such lines out would lose them from the traces that never had a pair.
- **Test.** `known_issue_1223_line_stays_out_of_a_trace_after_its_pair_is_lost`.
