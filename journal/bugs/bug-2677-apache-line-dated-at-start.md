# Bug 2677: in a container, Apache's line was dated at its request's start

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** With `request_time=%T`, a short window lacked the timeouts that had just been logged.
- **Cause.** Any `request_time` or `rt` marked the line as nginx's, whose timestamp is the request's end. So the duration looked like the delay of a buffer.
- **Fix.** A positive integer is Apache's. Requiring nginx's three decimals was too strict (2866).
- **Tests.** The gate's input `time-buffered-request-duration`, and the script.
