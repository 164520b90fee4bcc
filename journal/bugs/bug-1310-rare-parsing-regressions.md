# Bug 1310: a list's row, a second logger and an rsyslog template were misread

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** An indented row with a date became an event. A record took its payload's time. rsyslog's `severity` hid the inner level. No release had these.

**Cause.** The rules of bugs 611, 603 and 606 were too wide.

**Fix.** A padded column needs a letter or digit, and `programname` marks a shipper. Test: `startup_output_a_list_and_a_transport_hide_no_time_or_level`.

**The second logger.** If the file's first records show two loggers that both start their records with their time, each keeps its own. Test: `a_logger_among_the_first_records_keeps_the_time_that_starts_its_records`.

**Failed attempt.** Inferring from the index of the usual time that its logger writes it before any payload caused bug 1376, and was undone.

**Two readings.** Otherwise the second logger's record has the bytes of the first's with a payload `time`, which is bug 603 and needs only one logger. No rule can date both,
so the event is undecided: see [choice-of-a-time.md](../design/choice-of-a-time.md).

## A second logger in a busy log

A record is now undecided if its time is over a minute from the previous event, while another field with a logger's name is at most 10 s after that, and the file's first records have only the first field.
The event keeps its reading, since a pause with a payload of the previous record's time has the same bytes. In a quiet log only the next record shows which time fits, and the reader does not look ahead: that part stays open.
Tests: `time_that_leaves_a_busy_log_is_undecided_if_another_field_fits`, the script, and `known_issue_1310_…`.
