# Bug 1015: `--follow` called a node with printed lines `missing`

- **Found by** the independent test of the core, run by a model.
- **Cause.** A sweep without the node replaced its ranges.
- **Fix.** It keeps them, and is `partial` with a gap of the round `fetch`.
- **Test.** `follow::a_dead_node_with_a_printed_line_is_partial`.
