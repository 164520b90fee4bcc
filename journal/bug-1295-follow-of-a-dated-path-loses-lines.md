# Bug 1295: `--follow` of a dated `path:` lost lines at a rotation

- **Found by** the independent test of the fixes to exports and followers, run by a model.
- **Symptom.** `path:*/app-2027-01-09.log` printed 347 of 400 lines across three rotations by size.
- **Cause.** The first fix of bug 1251 used the stream's path, which has no date.
- **Fix.** That of bug 1294.
- **Test.** `follow::path_filter_follows_a_dated_log_across_two_rotations_while_its_agent_is_down`.
- **Left.** A rename that changes the default service still takes the last lines out of a `service:` filter: `known_issue_1295_service_filter_follows_a_renamed_log`. No fix was tried.
