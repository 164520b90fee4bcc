# Bug 1741: an access log's user became the trace ID

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** The user of Basic authentication became the trace ID.
- **Cause.** Only `ADDRESS - - [` was skipped.
- **Fix.** One function now finds that column forwards, also for bug 1742. A user that starts with `- ` or `[`, or ends with ` -`, still reads as further columns, since real layouts have those there.
- **Cost.** Each index is built again.
- **Test.** `on-call/access_log_user_becomes_trace_id.py`.
- **Fixed with it:** [1737](bug-1737-nginx-error-with-stack-trace.md), [1742](bug-1742-user-name-replaces-client.md), [1745](bug-1745-unquoted-upstream-list.md).
