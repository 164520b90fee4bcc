# Bug 1338: `--follow` with a negated `path:` lost lines at a rotation

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `request not path:*.log.*` printed 323 of 400 lines, as `complete`.
- **Cause.** The fix of bug 1332 gave a file its new path if that newly passed any test, also a negated one.
- **Fix.** A file takes its new path only if that favours a match.
- **Cost.** A log that is renamed to an excluded path and still written stays followed, as one that leaves an included path does.
- **Test.** `follow::negated_path_filter_keeps_the_last_lines_before_a_rotation`.
