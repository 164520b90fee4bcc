# A record of Rich joined the previous one of its second

- **Found by** the independent test of an on-call day, run by a model.
- **Symptom.** 30 records were 2 events.
- **Cause.** Every indented line was a continuation.
- **Fix.** A line with spaces up to the column of the event's level, and a level there, starts an event.
- **Cost.** None.
- **Test.** crates/formats/tests/gate/inputs/record-envelope-blank-time.1.log.
