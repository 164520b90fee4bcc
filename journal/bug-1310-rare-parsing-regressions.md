# Bug 1310: a list's row, a second logger and an rsyslog template were misread

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** An indented row with a date became an event. A record took its payload's time. rsyslog's `severity` hid the inner level. No release had these.

**Cause.** The rules of bugs 611, 603 and 606 were too wide.

**Fix.** A padded column needs a letter or digit, and `programname` marks a shipper. Test: `startup_output_a_list_and_a_transport_hide_no_time_or_level`.

**The second logger.** If the usual time is always the first field, or has one index in records of several lengths, its logger writes it before any payload. A record with an earlier time field is then another logger's, and keeps that time. Test: `a_payload_does_not_precede_a_time_that_starts_each_record`.

**Partly open.** zerolog writes its time after the payload, so `{"level":…,"ts":A,"time":B,"message":…}` is both its record with a payload `ts` (bug 603) and zap's with a payload `time`. No rule can date both. Test: `known_issue_1310_payload_has_the_time_name_of_a_logger_that_writes_it_last`.
