# Bug 2670: a record that mentions a request lost its stack trace

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** The stack trace of `INFO … GET /prices HTTP/1.1 timed out` was an error without a trace ID.
- **Cause.** Any later status, or a length of 256 bytes, made the record an access line, which has no stack trace.
- **Fix.** A line with a level is no access line if its request is unquoted and a lower-case word follows the protocol. A status must be absent, or be a 4xx or 5xx between that word and another.
- **Tried and undone.** Requiring the status directly after the protocol made real access lines absorb printed exceptions (2863).
- **State.** Open for other sentences: `known_issue_2670_a_sentence_with_a_quoted_request_keeps_its_stack_trace`.
- **Not built.** A word of failure cannot decide, since uvicorn's access line ends in `500 Internal Server Error`.
- **Tests.** The gate's inputs `record-split-mentioned-request`, and the script.
