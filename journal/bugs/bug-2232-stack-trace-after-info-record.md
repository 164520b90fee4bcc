# Bug 2232: a printed stack trace that follows a text record below `warn` is part of it, unless the agent has seen a pause of 2 s between them

- **Found by:** not recorded. It was listed with the work in [stack-trace-extent.md](../design/stack-trace-extent.md).
- **Symptom.** The stack trace has that record's level, and is no error.
- **Cause.** Only a pause shows that the record did not log the stack trace itself.
- **Status.** Open. A mark after every such record was tried, and made healthy logs `partial`. It stays only after a record about a start-up.
- **Test.** `known_issue_2232_printed_stack_trace_directly_after_an_info_record_is_an_error` is expected to fail.
