# Bug 1009: a resumed export dropped the ties of its cursor

- **Found by** reading the code after a lead of the independent test under faults, run by a model: 459 of 508 matches, as `partial`. That run was not kept, so it may instead have met the failed attempt at bug 926.
- **Symptom.** On real agents, an export of 12,000 traces with one match time lost its coordinator and then its data node. It returned 11,502, and was not `truncated`.
- **Cause.** The client dropped each tie whose ID was not below the cursor's. A trace without lines is named `unknown-…`, which sorts above every hexadecimal ID.
- **Fix.** The client drops returned ties only by their fingerprints. A resumed result with fewer traces than its last count is `truncated`, whatever the cause.
- **Test.** `tie_of_the_cursor_is_returned_although_its_lines_are_lost` in crates/cluster/src/timelines/builder.rs. The run on real agents needs 150 MB of logs and a timed kill, so it is not in the repository.
