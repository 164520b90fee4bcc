# Bug 917: a retired node with lines dated ahead

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The node was `excluded` from a window that had its lines.
- **Cause.** Its gap ended at the operator's clock.
- **Fix.** It ends at the node's newest known line, up to 26 hours ahead. Without that bound, one line dated 2099 would make every later result partial.
- **Test.** `operations::outdated_state::retired_node_is_a_gap_where_its_lines_are_dated_ahead`.
- **Cost.** The recorded time of such a retirement is that of the line.
