# Bug 205: follow summary

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `--follow` ended `complete` without a returned node's lines, and listed 10 s of coverage.
- **Cause.** Each poll replaced the summary.
- **Fix.** Each request replaces the coverage of its own window only, and a node's return starts a sweep at once.
- **Test.** `follow::the_summary_covers_the_whole_window_and_a_returned_nodes_lines`.
- **Cost.** One sweep each time that a node returns.
