# Bug 1136: A log that becomes unreadable in a query is also reported as deleted

- **Found by** the independent recorded fault run, run by a model. f0cb4ee has the bug too.
- **Symptom.** After `chmod 0` during an export, the result has a `gone` gap beside the right `unreadable` one. It is `partial` either way.
- **Cause.** The fetch in crates/storage/src/query/lines.rs adds a `gone` gap for every key that it did not find, also after a read has failed.
- **Fix.** That gap is left out where another gap of the file covers the key's time, also a `damaged` one.
- **Test.** `log_that_becomes_unreadable_in_a_query_is_not_gone` in crates/storage/tests/store/host.rs.
