# Bug 1177: `--follow` printed lines again after `sed -i` deleted one (partly open)

- **Found by** the independent test of the interfaces, run by a model. 99 lines came twice, as `complete`.
- **Cause.** The edit gives every line a new ID, and the lower count makes the follower fetch those seconds again.
- **Fix.** A line of a file at another's path counts as printed if its node had a printed line with the same time and text, in a file that the fetch no longer has. Each printed line stands for one new one.
  A rotated file is still in the fetch, so an equal line after a rotation is printed.
- **Second fix.** The old file's last second also counts as printed if the new file starts over 10 s before it, with any event. The test is `follow::edit_repeats_no_line_of_the_last_whole_second`.
- **Left.** A writer with whole seconds can log one text before and after a truncation. A new file without older events can be either, so its lines of that second are printed: `known_issue_1177_last_second_of_an_edited_log_is_returned_once`.
  Past 500,000 printed events, the older ones have no hash to compare. Taking them for printed by their time alone would lose the lines of another log at that path.
- **Test.** `follow::deletion_of_one_line_repeats_no_other_line`, and those in crates/client/src/follow/returned_lines/edited_copies.rs.
- **Closed** by the cursors of follow.md. Only the later events of an edited file are printed, with an `ambiguous` gap. The test is `follow::cursors::edit_of_a_short_log_with_whole_seconds_repeats_no_line`.
- **Former tests.** Commit 656abe8d replaced or removed `known_issue_1177_last_second_of_an_edited_log_is_returned_once`.
