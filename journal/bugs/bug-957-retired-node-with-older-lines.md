# Bug 957: a retired node with older lines

- **Found by** the second independent test of the operator's tools, run by a model.
- **Symptom.** A retired node was `excluded` from a window in which it had lines.
- **Cause.** `node retire` signed the status's oldest time, which knows only the first timestamp of unread content.
- **Fix.** It first searches the node for an older line. Unless that search is complete and empty within 5 s, the node's gap has no start.
- **Test.** `a_retired_node_is_a_gap_for_lines_older_than_the_start_of_its_log` in crates/insitu/tests/end_to_end/operations/replaced_files.rs.
