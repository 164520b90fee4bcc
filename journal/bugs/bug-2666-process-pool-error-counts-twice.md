# Bug 2666: an error from a Python process pool counted twice

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** In a container, in syslog and in a file without timestamps, the worker's traceback and the parent's were two errors.
- **Cause.** `…RemoteTraceback:` was no exception's name, and `"""` no line of a stack trace, so each ended the event.
- **Tried.** Both became rows of the tables. That exception precedes the first `Traceback` of its error, so it also ends an earlier whole traceback. Without that, printed errors of a pool would be one event.
- **Why it was undone.** The crash of a job with a pool joined its last INFO record, so `level>=error` missed it (2861). Counting an error twice is the smaller fault. A fix must see whether the parent's traceback, many lines later, starts at `<module>`.
- **State.** Open.
- **Tests.** The script is expected to fail. The gate's inputs `record-split-process-pool` record the split.
