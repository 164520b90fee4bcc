# A logged traceback absorbs the next error

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** The logger's next error of up to 60 s later was not counted.
- **Cause.** Since the fix of bug 1743, any line with the prefix was taken for the traceback's exception, although the frames had no prefix.
- **Fix.** A frame with the prefix must come first. After the exception, a line continues only within 1 s of the event's start, and none does after another traceback with the prefix.
- **Cost.** None known.
- **Test.** `a_record_whose_message_is_a_traceback_is_one_event` in crates/formats/tests/formats/envelopes.rs.
