# Bug 2281: after a join on owners or with new links, a node that fails between two revisions takes its matches from the final one

- **Found by:** not recorded. It is what the fix of [bug 1812](bug-1812-final-revision-loses-counted-node.md) left.
- **Symptom.** The final revision lacks matches that an earlier one had counted.
- **Cause.** That fix keeps a failed node's tuples, but a join on owners or with new links keeps none.
- **Status.** Open. No further attempt is recorded.
- **Test.** `known_issue_2281_join_on_owners_keeps_the_matches_of_a_node_that_fails_between_two_passes` is expected to fail.
