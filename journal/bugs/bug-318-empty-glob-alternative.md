# Bug 318: an empty alternative in a glob

- **Found by** the independent review of the code, run by a model.
- **Symptom.** `app{,-error}.log` did not read `app.log`.
- **Cause.** globset drops empty alternatives by default.
- **Fix.** They are kept, and a directory such as `{,old}` may be absent.
- **Test.** `an_alternative_in_braces_may_be_empty` in crates/logfiles/tests/files/discovery.rs.
