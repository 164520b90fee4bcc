# Bug 422: flags missing from the audit log

- **Found by** the independent test of the leads, run by a model.
- **Symptom.** `stats --by password` was recorded as `stats`.
- **Cause.** Only the query's text was recorded.
- **Fix.** A line has `options`, with the flags that choose fields and events.
- **Test.** `operations::outdated_state::audit_log_has_the_options_that_choose_what_a_query_returns`.
- **Cost.** None.
