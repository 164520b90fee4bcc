# Bug 1069: Jaeger's API did not say that a user's groups limit a trace

- **Found by** the independent test of the clients, run by a model.
- **Cause.** It ignored the `groups` of the summary.
- **Fix.** The coverage tag and a warning name them.
- **Test.** `coverage_names_the_access_groups_of_a_limited_user` in crates/server/src/jaeger/convert.rs.
- **Former tests.** Commit 732290fb replaced or removed `coverage_names_the_access_groups_of_a_limited_user`.
