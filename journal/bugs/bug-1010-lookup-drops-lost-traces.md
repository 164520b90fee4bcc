# Bug 1010: a lookup dropped the traces of a node that was lost in the fetch

- **Found by** a lead of the independent test under faults, run by a model.
- **Symptom.** `trace SESSION` counted 600 traces and returned fewer, as `partial`, without the promised `unknown-` records.
- **Cause.** The client built a lookup's traces, and their times, only from the lines that arrived.
- **Fix.** A trace that the coordinator has counted and ordered keeps its record and its time.
- **Test.** `resumption::lookup_keeps_the_traces_of_a_node_that_is_lost_in_the_fetch`.
