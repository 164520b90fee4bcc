# Bug 2233: the stack traces that a record lists become errors of their own

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** After `WARN 2 attempts have failed`, the second stack trace was an error without a trace ID.
- **Cause.** The fix of 1953 ends a record with its first stack trace.
- **Tried and undone.** A record with a level that stated a number of attempts, causes, errors, exceptions or failures kept that many stack traces, if they all followed. A limit, as in `(max 3 attempts)`, or a summary, as in `finished with 3 errors`, has that form too, and hid printed exceptions in an `info` record ([bug 2796](bug-2796-retry-limit-absorbs-exceptions.md)). A hidden error is worse than one too many, and no list of words tells them apart.
- **Status.** Open. A list has the bytes of `log.error(text, e); e.printStackTrace()`, which is too common for a mark. Undoing the fix of 1953 would count 50 printed exceptions as one again, which is worse.
- **Test.** `known_issue_2233_a_warning_keeps_the_stack_traces_of_its_attempts`.
