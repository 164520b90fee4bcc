# Bug 2327: in a container, a payload's `start_time` backdates a record without a level by up to an hour

- **Found by** the independent test of the parsing fixes, run by a model.
- **Symptom.** `status:502 --since 15m` found 0 of 10 records of the last minute. A regression of the fix of [bug 1941](bug-1941-envoy-lines-dated-at-flush.md).
- **Cause.** `find_buffered_time` took a record with `start_time`, `status` and `duration_ms` for Envoy's, and ignored its own `time`.
- **Fix.** `start_time` dates a buffered record only beside Envoy's `response_flags`. Envoy's JSON without that field is dated at its flush. See also [bug 2323](bug-2323-access-line-dated-too-early.md).
- **Test.** `on-call/start_time_field_backdates_container_record.py`.
