# Bug 1952: the seconds of Tomcat's W3C log are read as milliseconds

- **Found by** the independent test of real software, run by a model.
- **Symptom.** `duration>3s` found 0 of 10 requests of 5 s.
- **Cause.** The table of units gave `time-taken` the unit of IIS.
- **Fix.** A W3C log whose `#Software` is Tomcat has the alias `time-taken_seconds`, which outranks the table. Its whole seconds count as exact. See also [bug 1764](bug-1764-units-of-durations.md).
- **Test.** `on-call/w3c_seconds_are_read_as_milliseconds.py`.
