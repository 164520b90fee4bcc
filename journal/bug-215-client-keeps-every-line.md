# Bug 215: the client of an export kept 160 bytes for every line

**Found by** the independent test of traces, run by a model. 150,000 traces with only request IDs took 518 MiB.

**Cause.** Every line without a trace ID counted as one that another trace may have, and the client kept its whole key.

**Fix.** Of a line that another trace may have, the client keeps only an offset and an index.

**Test.** `exports::client_keeps_little_for_each_line_with_a_request_id`.

**Limit.** Memory still grows with the lines that lack a trace ID, by 20 to 60 bytes each.

**Failed attempt.** Keeping nothing for a line whose only ID names its trace. The same export took 74 MiB, but that caused bugs 994 and 995.

**Rejected.** Forgetting lines that the export has passed: a later trace can have a line of any time.
