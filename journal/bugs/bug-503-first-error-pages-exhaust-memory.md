# Bug 503: `--by first_error` on wide requests exhausted memory

Found by the independent test of overload, run by a model.

**Symptom.** 2,000 requests of 2,400 events took the coordinator to 1.1 GB.

**Cause.** A page was 2,000 traces of any size.

**Fix.** Each page is measured, and read in rounds of at most 200,000 events. The peak is 161 MB. A larger trace is read in part, and the result is `truncated`.

**Test.** End to end: `first_errors_of_wide_requests_are_read_in_bounded_rounds`, which peaks at 162 MB, and at 414 MB without the fix.

**Cost.** Each page is read from the logs twice.
