# Bug 2234: a logged traceback joined the record with the same timestamp

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** `level:error` missed `logger.error(traceback.format_exc())` after a record of the same second.
- **Cause.** OpenStack's form was recognised by the traceback's first line, which is the same in both.
- **Fix.** If the prefix has a level, that line is a member only if the first frame repeats the prefix.
- **What failed.** The first version split OpenStack's tracebacks behind syslog, where only the first line counted as evidence. The frame now confirms the event.
- **Cost.** Two errors of one timestamp, of which the second is such a traceback, are now two events.
- **Tests.** `a_logged_traceback_with_the_time_of_the_previous_record_is_an_event`, in a plain file and seven envelopes.
