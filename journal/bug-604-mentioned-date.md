# Bug 604: a date that one message mentioned redated the lines around it

**Found by** the independent test of parsing, run by a model.

**Symptom.** `timestamp=` in one logback message moved the whole file.

**Cause.** A header's time of day ranked below a pair in the message.

**Fix.** The header's time wins. In a file whose lines mostly have no time, a mentioned one is none either.

**Test.** `a_time_that_a_message_mentions_dates_no_line`, in crates/formats/tests/formats.

**Cost and attempts.** Ending the search at any time of day after a level broke `INFO:worker:2024-03-05 10:00:00`, and was undone.
