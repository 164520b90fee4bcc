# Bug 214: `--follow` lost late lines after a deletion

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** After a file with left-out lines was deleted, a late line of its seconds was never printed.
- **Cause.** The count of the deleted lines stayed, and hid as many new ones.
- **Fix.** A count is lowered or dropped whenever its node has answered in full, whatever the other nodes have or lack. Before, that took a complete result and an empty bucket on all nodes.
- **Second fix.** A deletion and a late line between two counts could also cancel. Now a poll that sees any lower count fetches all its seconds, and each sweep compares every node's total, and fetches the minutes in which a node has lost lines.
- **Cost.** One more count of the window in each sweep, with a row for each node. The minutes of a deleted log are fetched again.
- **Rejected.** Counts by path would separate a deleted file from a growing one, but a rotation moves the counts to another path, which then looks like late lines. Printing a whole bucket whose count fell would print most left-out lines after a pod's deletion.
- **Test.** `follow::deleted_left_out_lines_hide_no_late_line_of_their_second`, `follow::a_deletion_cancels_no_late_line_of_another_node` and `follow::a_deletion_of_printed_lines_cancels_no_late_line_of_their_node`.
- **Third fix.** On one node they still cancelled. The nodes now list their files with matches (see bug 998). A line beyond its file's length at the count of the left-out lines is late, whatever the counts say. When a sweep misses a file and another of that node has grown, it searches the node in the times that they share, and fetches the minutes with new lines. The test is `follow::a_deletion_of_one_printed_line_cancels_no_late_line_of_its_node`.
- **Fourth fix.** The new file after a rotation also counted as a possible edited copy. It no longer does once a sweep has listed its predecessor. The test is `follow::a_deletion_cancels_no_late_line_of_a_log_that_was_rotated`.
- **Left.** The third fix caused bugs 1129 and 1134, and is narrowed. Only the counts tell for a file that has appeared at another's path, which may be an edited copy (`follow::known_issue_214_replacement_of_a_file_cancels_its_late_line`), for a line behind 20,000 newer matches in the deleted file's time, and on an agent of an earlier release.
  That test's files are exactly those of `sed -i` on a left-out line. Printing it means printing a whole edited log again.
  An unchanged copy of a left-out line gives the follower the same counts, listings and lines as that test. Only the old text tells them apart, so a fix must fetch or hash every left-out line at the start, and then `--limit` bounds nothing. That was not built.
- **Closed** by the cursors of follow.md. No count is compared any more, and a file that replaces another without later timestamps is an `ambiguous` gap. The test is `follow::replacement_of_a_file_with_a_late_line_is_a_gap`.
- **Former tests.** Commit 656abe8d replaced or removed `known_issue_214_replacement_of_a_file_cancels_its_late_line`.
