# Bug 215: the client of an export kept 160 bytes for every line

**Found by** the independent test of traces, run by a model. 150,000 traces with only request IDs took 518 MiB.

**Cause.** Every line without a trace ID counted as one that another trace may have, and the client kept its whole key.

**Fix.** A line whose only ID names its trace is in no other, and is not kept. The same export takes 74 MiB. Of a linked line, the client keeps an offset and an index.

**Test.** `exports::client_keeps_little_for_each_line_with_a_request_id`.

**Limit.** Memory still grows with the linked lines, by 20 to 60 bytes each.

**Rejected.** Forgetting lines that the export has passed: a later trace can have a line of any time.
