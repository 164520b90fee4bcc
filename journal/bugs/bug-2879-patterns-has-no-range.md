# Bug 2879: one `patterns` query covers nothing at half of its time

- **Found by** the independent test of the fixes of holes, scans and link memory, run by a model.
- **Symptom.** A query of 2.6 s with 90,000 templates had rows at a timeout of 900 ms, and none at 1 to 1.8 s.
- **Cause.** By reading: the first slice of a scan is the whole window unless its estimated time is long, and the estimate ignores the templates.
- **Status.** Open, and not tried.
- **Test.** `limits/one_patterns_query_has_no_range.py`.
