# Bug 1044: a wildcard enters lost+found

- **Found by** the independent test of operations, run by a model.
- **Symptom.** With `VOLUME/*/*.log`, an unprivileged agent was `partial` in every query.
- **Cause.** Only `**` left that directory out.
- **Fix.** No wildcard for a directory matches it.
- **Test.** `a_wildcard_does_not_enter_lost_and_found` in crates/logfiles/tests/files/access.rs.
