# Bug 2667: loguru's marked frame started an event

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** In a container or syslog, the raised exception of a chain was outside its record and its trace.
- **Cause.** loguru writes `> File` for the frame that has caught the exception, and only indented lines were frames.
- **Fix.** Inside a traceback, that line is classified as the indented frame. The first line after a record below `warn` is exempt, since a frame of `<module>` would make the traceback a crash.
- **Tests.** The gate's inputs `record-split-marked-frame`, and the script.
