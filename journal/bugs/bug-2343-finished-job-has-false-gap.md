# Bug 2343: a job with a raised `LogRateLimitBurst` has a gap without a loss once it has ended, although the agent has read its messages before that

- **Found by** the independent test of clocks, late nodes and the journal, run by a model.
- **Symptom.** All 12,000 messages were kept, but the node was `partial` once the unit had stopped. A regression of the fix of [bug 1402](bug-1402-unreported-suppression.md).
- **Cause.** Past bursts were judged by the present limit. systemd removes a stopped unit's limit, so the default of 10,000 applied.
- **Fix.** A pool keeps the limit that it had. A job that ends before the agent reads it is [bug 2471](bug-2471-unseen-job-with-raised-limit.md).
- **Test.** `sources/finished_job_with_raised_limit_has_gap.py`. As that file explains, no run shows that the script in its present form detects this bug.
