# 1812: The final revision lost a node and all its matches

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** The first revision had 190 matches. Payment's agent was then killed, a paused node resumed, and the final revision had none.
- **Cause.** The late node changed the semi-join's filter, so payment's kept reply was no longer valid, and payment left the pass with all its tuples.
- **Fix.** A node that has stalled or is lost takes part with the tuples of the earlier filter, and has a `join` gap. If the final revision has fewer certain matches and covers more of no node, the client makes the earlier one final. See [the design](../design/healed-faults.md).
- **Cost.** The timelines lack that node's lines. A join on owners or with new links keeps no such tuples, which is bug 2281.
- **Test.** The simulation's `final_revision_keeps_the_matches_of_a_node_that_fails_between_two_passes`.
