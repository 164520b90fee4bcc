# Bug 1310b: a payload's time within a minute of its syslog header dates the record

- **Found by:** not recorded. It is what the fix of [bug 1310](bug-1310-rare-parsing-regressions.md) left.
- **Symptom.** A record whose payload has a `time` 45 s after its syslog header's is dated by the payload.
- **Cause.** A time within a minute of the header's is taken for the logger's, which has the same bytes.
- **Status.** A stated assumption. The error is under a minute, and `fields.time` decides it. No further attempt is recorded.
- **Test.** `recorded/payload_time_dates_syslog_record.py` is expected to fail.
