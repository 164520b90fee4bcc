# Bug 1419: a line of a message starts an event if it looks like an ordinary record

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A message quotes a child process's line, which then counts as an error of its own.
- **Cause.** That line has the same bytes as an ordinary record.
- **Status.** A stated assumption. It only regroups lines, and `event_start` decides it. No attempt at a fix is recorded.
- **Test.** `recorded/quoted_record_starts_event.py` is expected to fail.
