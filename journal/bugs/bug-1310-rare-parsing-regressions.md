# Bug 1310: a list's row, a second logger and an rsyslog template were misread

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** An indented row with a date became an event. A record took its payload's time. rsyslog's `severity` hid the inner level. No release had these.

**Cause.** The rules of bugs 611, 603 and 606 were too wide.

**Fix.** A padded column needs a letter or digit, and `programname` marks a shipper. Test: `startup_output_a_list_and_a_transport_hide_no_time_or_level`.

**The second logger.** If the file's first records show two loggers that both start their records with their time, each keeps its own. Test: `a_logger_among_the_first_records_keeps_the_time_that_starts_its_records`.

**Failed attempt.** Inferring from the index of the usual time that its logger writes it before any payload caused bug 1376, and was undone.

**Two readings.** Otherwise the second logger's record has the bytes of the first's with a payload `time`, which is bug 603 and needs only one logger. No rule can date both,
so the event is undecided: see [choice-of-a-time.md](../design/choice-of-a-time.md).

## A second logger in a busy log: tried and undone

A record was undecided if its time was over a minute from the previous event, while another field with a logger's name was at most 10 s after that, and the file's first records had only the first field.
That marked the script's records. But a consumer that pauses and then logs its backlog's times has the same bytes, and so has a job that logs its start when it ends.
The first backdated a later `panic:` without a mark ([bug 2792](bug-2792-payload-time-backdates-panic.md)), and the second made healthy results `partial` ([bug 2793](bug-2793-job-start-makes-result-partial.md)). Both are more usual than a second logger, so the rule was undone.
Only later records show which time fits, and the reader does not look ahead. The bug is open, and `recorded/payload_time_dates_second_logger.py` is expected to fail.
