# Bug 104: The plan for a rare step dropped `--link` lines

Found by the independent test of traces, run by a model.

**Symptom.** 0 of 50 matches, and 50 false `certain` absences, when a request ID is also the trace ID.

**Cause.** One fingerprint names the same trace in every root rank. The child search asked only for the ranks of the source tuples.

**Fix.** The parent and child searches start from every root rank, as the member search does, also for the parents that are found on the way.

**Test.** End to end: `every_plan_links_through_a_request_id_that_is_also_the_trace_id`.

**Cost.** That plan sends each source fingerprint once for each root rank that the fleet logs.
