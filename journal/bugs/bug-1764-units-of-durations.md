# 1764, 1738, 1952: stated durations were not read, or in the wrong unit

- **Found by** the independent tests of inputs, of on-call use and of real software, run by a model.
- **It showed** as a `certain` `duration<1s` for a gRPC call of 2.5 s, a `partial` `rt>1s` whose notice suggested milliseconds, and 5 ms for Tomcat's 5 s.
- **Cause.** Only timelines had a table of units, with few names. It gave `time-taken` the unit of IIS.
- **Fix.** Filters and timelines share `LOGGER_UNITS` in crates/query/src/duration.rs. A filter trusts the seconds of nginx only in a value with a fraction, since other loggers put milliseconds in `rt`. An alias with a unit outranks the table. A W3C log whose `#Software` is Tomcat has the alias `time-taken_seconds`. More names and the phrases of request loggers state a duration, and the notice lists all units.
- **Cost.** Traces with those lines have longer durations. Tomcat's whole seconds count as exact.
- **Test.** `durations_are_read_only_with_a_known_unit`, and the three reproductions.
