# Bug 1154: `--follow` listed a node with printed lines as `missing`

- **Found by** the independent recorded fault run, by a model. The node was paused from the start until Ctrl-C.
- **Cause.** If the last sweep reaches its timeout, the summary has the coverage of the last finished poll. The lines of the unfinished sweeps were printed all the same.
- **Fix.** Such a node is `partial`, and its gap has the round `fetch`.
- **Rejected.** The coverage of the unfinished sweep. Its count covers the node, but its fetches have not.
- **Test.** `follow::node_that_was_down_at_the_start_is_partial_once_it_has_a_printed_line`. A first version, whose node returned and died again between finished polls, passed without the fix.
