# Bug 604: a date that one message mentioned redated the lines around it

**Found by** the independent test of parsing, run by a model.

**Symptom.** `timestamp=` in one logback message moved the whole file.

**Cause.** A header's time of day ranked below a pair in the message.

**Fix.** The header's time wins. In a file whose lines mostly have no time, a mentioned one is none either.

**Test.** `a_time_that_a_message_mentions_dates_no_line`, in crates/formats/tests/formats.

**Cost and attempts.** Ending the search at any time of day after a level broke `INFO:worker:2024-03-05 10:00:00`, and was undone.

**Follow-up.** The independent test of the fixes, run by a model, found that a header's time of day hid the date of the logger's own record. A record with the same time of day now supplies the time. Test: `a_record_that_agrees_with_its_header_is_the_loggers`.
