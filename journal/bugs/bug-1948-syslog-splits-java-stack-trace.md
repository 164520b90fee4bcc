# Syslog split a Java stack trace

- **Found by** the independent test with real software, run by a model.
- **Symptom.** 10 errors were 25 events, and `Caused by:` was in none of the errors.
- **Cause.** Behind syslog only a list of Java's lines continued an event, without a message's later lines and `Suppressed:`.
- **Fix.** That of 1743.
- **Cost.** That of 1743.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
