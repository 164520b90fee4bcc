# Bug 1240: `--follow` printed a returned node's whole window

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A node that was paused at the start had 50,000 old lines printed for `-n 100`, if the others had at most 100 matches.
- **Cause.** Only the first search decided whether the limit leaves lines out.
- **Fix.** If it has left none out and lacked nodes, it is repeated when one returns. Only those nodes' lines are then left out.
- **Rejected.** Leaving out all their old lines. That would hide the only three errors of a node that was slow for a second.
- **Test.** `follow::limit_applies_to_a_returned_node_although_the_others_have_few_matches`.
