# Bug 1659: small faults of the results page, such as a repeated field

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** A reload kept a trace that nobody had selected, `trace_id` and the message appeared twice, a terminal hyperlink (OSC 8) showed its escapes, CSV had no byte order mark, Fleet showed `-0.0 ms`, and `1.10` was reported as `1.1`.
- **Cause.** The six causes are not recorded.
- **Fix.** A reload keeps only a trace that the user selected, fields are not repeated, OSC 8 is removed, CSV has a byte order mark (also bug 1784), and `-0.0` is `0.0`. `1.1` for `1.10` did not reproduce, also on 0.4.0, and has a test.
- **Test.** `crates/server/tests/reading.test.js`, and `outages.test.js` for the reload.
