# A wrapper's `[info]` hid each level and trace ID

- **Found by** the independent test with real software, run by a model.
- **Symptom.** `level:error` found 0 of 5 failures in the catalina.out of Debian's Tomcat.
- **Cause.** The first level of a line won, and only syslog's header was known to wrap another.
- **Fix.** After `[time] [info]`, or an `info` header with the same time, the inner record supplies the level and the IDs. The lines are joined as in syslog.
- **Cost.** The time stays the wrapper's, in whole seconds.
- **Test.** `every_layout_has_the_same_events_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs, and crates/formats/tests/gate/inputs/record-envelope-wrapper-time-and-priority.1.log.
