# Bug 211: a resumed lookup skipped traces

**Found by** the independent test of traces, run by a model. 522 of 600 traces with `--limit 650`.

**Cause.** The traces ahead of the cursor counted towards the limit twice.

**Fix.** A lookup skips them, and lists them for the client to check, as a pattern does.

**Test.** `resumption::resumed_lookup_counts_each_trace_once_towards_its_limit`.

**Cost.** None.
