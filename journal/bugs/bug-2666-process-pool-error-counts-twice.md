# Bug 2666: an error from a Python process pool counted twice

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** In a container, in syslog and in a file without timestamps, the worker's traceback and the parent's were two errors.
- **Cause.** `…RemoteTraceback:` was no exception's name, and `"""` no line of a stack trace, so each ended the event.
- **Fix.** Both are rows of the tables. That exception precedes the first `Traceback` of its error, so it also ends an earlier whole traceback. Without that, printed errors of a pool would be one event.
- **Tests.** The gate's inputs `record-split-process-pool`, and the script.
