# Bug 2796: a retry limit counted as a list of stack traces

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** After `INFO Connecting to db (max 3 attempts)`, three printed exceptions joined that record, and `level:error` found none.
- **Cause.** The partial fix of bug 2233 took any number of attempts or errors for that of the stack traces, at any level.
- **Fix.** That change was undone.
- **Cost.** All of [bug 2233](bug-2233-counted-stack-traces.md) is open again.
- **Test.** `on-call/retry_limit_absorbs_printed_exceptions.py`.
