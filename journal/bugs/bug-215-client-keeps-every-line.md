# Bug 215: the client of an export kept 160 bytes for every line

**Found by** the independent test of traces, run by a model. 150,000 traces with only request IDs took 518 MiB.

**Cause.** Every line without a trace ID counted as one that another trace may have, and the client kept its whole key.

**Fix.** Of a line that another trace may have, the client keeps only an offset and an index.

**Test.** `exports::client_keeps_little_for_each_line_with_a_request_id`.

**Second fix.** Memory still grew by 20 to 60 bytes for each line. Past 50,000 lines, the entries now move to sorted runs in unnamed temporary files. No line changes its class, so the failed attempt cannot recur. In an export of 8 million lines, the peak rose from 80 to 90 MB after the first million without pairs, and stayed at 90 MB with them. The test is `lines_leave_memory_and_keep_their_first_trace` in crates/client/src/shared_lines.rs, since the peak of a process varies by more than a test of that size could show.

**Cost.** 32 bytes of temporary disk for each line, and up to twice that during a merge. The index of the runs keeps 16 bytes for 128 lines in memory. Without a writable temporary directory, all stay in memory.

**Failed attempt.** Keeping nothing for a line whose only ID names its trace. The same export took 74 MiB, but that caused bugs 994 and 995.

**Rejected.** Forgetting lines that the export has passed: a later trace can have a line of any time.
