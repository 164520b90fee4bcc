# Bug 1548: a timeline that lost lines with a rebuilt node's disk is `whole`

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** After a node returned with an empty disk, a timeline with 1 of 2 events was `whole`, and Loki's API returned an empty 200 without warnings.
- **Cause.** The time that the node had lost was reported only for patterns with an absence.
- **Fix.** The node gets its earlier list of files from its peers, and reports what it lacks as a `deleted` gap, as in [bug 1547](bug-1547-rebuilt-node-was-no-gap.md).
- **Test.** `connectors/rebuilt_node_leaves_timeline_whole.py`. Also `each_output_shows_a_rebuilt_node`.
