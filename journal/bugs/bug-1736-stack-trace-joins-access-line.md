# A stack trace joined the access line before it

- **Found by** the independent test of an on-call day, run by a model.
- **Symptom.** `level>=error` found 0 of 10 exceptions of uWSGI or Express, and each was part of a successful request.
- **Cause.** Only a traceback from `<module>` left a record without a failure.
- **Fix.** A stack trace starts an event after an access line, a JSON record or a line that is no record. After a record about a start-up the level is undecided. See [the design](../design/stack-trace-extent.md).
- **Cost.** A query on the level is `partial` if a logger adds a stack trace to such a record.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
