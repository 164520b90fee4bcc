# Bug 1088: a rename before a resumption lost a context line

- **Found by** the independent test of the changed tests, run by a model.
- **Cause.** Context crosses only the rotations of one stream, and the new name began another. No content was lost, so the result was `complete`.
- **Fix.** Neighbours of the first snapshot that are now in two streams are a `gone` gap.
- **Test.** `resumption::rename_that_separates_a_match_from_its_context_is_a_gap`.
- **Limit.** The line is not returned: joining the streams again could cross access groups. A node that has restarted lacks the first list, and notices the rename only if one of the two files has no match (`known_issue_1088_restarted_node_misses_a_rename_that_separates_context`).
