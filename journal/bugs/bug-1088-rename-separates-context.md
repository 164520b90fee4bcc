# Bug 1088: a rename before a resumption lost a context line

- **Found by** the independent test of the changed tests, run by a model.
- **Cause.** Context crosses only the rotations of one stream, and the new name began another. No content was lost, so the result was `complete`.
- **First fix.** Neighbours of the first snapshot that are now in two streams are a `gone` gap. A restarted node lacked the first list, and stayed `complete`.
- **Fix.** The saved bounds name each generation's stream, and the reopened snapshot moves it back there, so the line is returned. That crosses no access group, since the listing is already limited to the user's files. If the bounds or the stream are gone, the gap remains: the digest has the number of streams, which a restarted node compares.
- **Test.** `resumption::renamed_log_keeps_the_context_in_its_rotation` and `resumption::rename_that_separates_a_match_from_its_context_is_a_gap_without_bounds`.
