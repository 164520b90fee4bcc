# Bug 2670: a record that mentions a request lost its stack trace

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** The stack trace of `INFO … GET /prices HTTP/1.1 timed out` was an error without a trace ID.
- **Cause.** Any later status, or a length of 256 bytes, made the record an access line, which has no stack trace.
- **Fix.** In a line with a level, the status must directly follow the protocol. Unless the request is quoted, no word of a sentence may follow it.
- **Not built.** A word of failure cannot decide, since uvicorn's access line ends in `500 Internal Server Error`.
- **Tests.** The gate's inputs `record-split-mentioned-request`, and the script.
