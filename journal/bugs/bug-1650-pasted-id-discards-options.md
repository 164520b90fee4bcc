# Bug 1650: pasting a trace ID discards the options

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** `nodes`, `clock-skew` and `no-link` were cleared silently, and the lookup ran with the defaults.
- **Cause.** `submitForm` kept only `query`.
- **Fix.** A lookup keeps the options. It was fixed with [bug 1642](bug-1642-pasted-id-searched-as-word.md).
- **Test.** `crates/server/tests/reading.test.js`.
