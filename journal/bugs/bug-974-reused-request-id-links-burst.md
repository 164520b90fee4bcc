# Bug 974: a reused request ID linked every trace of a burst

**Found by** an independent test of the fixes, run by a model. The first fix of bug 802 caused it, and no release had it.

**Symptom.** A burst of requests with one request ID gave 300 false `certain` matches. The records name bugs 974 and 975 together for this, and do not say how the two differed.

**Cause.** The limit of 100 traces for a request ID held only if its pairs spanned over 10 minutes.

**Fix.** The limit holds for any span (commit 01fc5c2).

**Test.** `a_constant_is_flagged_if_the_result_needs_its_links`, whose requests lie within 2 minutes since that commit.

**Cost.** A real batch of over 100 traces with one request ID makes results `truncated`.
