# Bug 1737: an nginx error that quotes PHP's stack trace has none of its request's fields

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** The 60 fatal errors among 210 lacked `client`, `request_path`, `upstream` and `host`. `level:error request_path:/checkout` found 0 of 10, as `complete`.
- **Cause.** The request's fields were sought only in an error's first line, and PHP's stack trace precedes them.
- **Fix.** They are sought beyond the first line.
- **Test.** `on-call/nginx_error_with_stack_trace_has_no_fields.py`.
