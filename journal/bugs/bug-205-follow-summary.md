# Bug 205: follow summary

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `--follow` ended `complete` without a returned node's lines, and listed 10 s of coverage.
- **Cause.** Each poll replaced the summary.
- **Fix.** Each request replaces the coverage of its own window only, and a node's return starts a sweep at once.
- **Test.** `follow::the_summary_covers_the_whole_window_and_a_returned_nodes_lines`.
- **Cost.** One sweep each time that a node returns.
- **Second cause,** found when the load checker of that test was run again. Three followers ended `complete` without a line that was 616 s late and had been on disk for 30 s. Only a sweep finds such a line, and the summary did not wait for one. Probably a paused node had also slowed one sweep, which put off the next by 20 times as long. Now the lesser of two durations sets the interval, and Ctrl-C starts a last sweep of at most 3 s. The test is `follow::the_summary_includes_a_late_line_from_just_before_the_interrupt`.
