# Bug 2233: the stack traces that a record lists became errors of their own (fixed in part)

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** After `WARN 2 attempts have failed`, the second stack trace was an error without a trace ID.
- **Cause.** The fix of 1953 ends a record with its first stack trace.
- **Fix.** A record with a level that states a number of attempts, causes, errors, exceptions or failures keeps that many, if they all follow. `after 3 attempts` and `1 of 3 attempts` count nothing, and nor does an exception's own message, such as `BindException: 2 errors`.
- **Left.** A list without a number has the bytes of `log.error(text, e); e.printStackTrace()`, which is too common for a mark. Undoing the fix of 1953 would count 50 printed exceptions as one again, which is worse.
- **Cost.** A printed stack trace joins a record that counts two and has one, as in 0.4.0.
- **Tests.** `a_record_keeps_the_number_of_stack_traces_that_it_states`, and a `known_issue_2233_…` test for the rest.
