# Bug 1157: an undated line crossed the cursor of a resumed search (partly open)

- **Found by** a model that read the code, and then reproduced on real agents. A node lost its state during an export, and a `panic:` line came twice with one ID, as `complete`.
- **Cause.** The cursor is a time. A node that has lost its write times gives a line without a timestamp another time.
- **Fix.** The client remembers the IDs of the first million lines, and drops those that a later coordinator sends again. After more lines, a resumed result that exceeds its first count is `truncated`.
- **Left.** A line that moves ahead of the cursor is skipped. The result is then `truncated` because it is below its first count, unless as many late lines have arrived behind the cursor: `known_issue_1157_late_line_hides_an_undated_line_ahead_of_the_cursor`.
  Saved snapshot lengths would keep the late lines out, but they lie in the state directory too. Sending the lines ahead of the cursor again would break the order. Neither was built.
- **Cost.** Up to about 8 MB in the client, and one table lookup for each line.
- **Test.** `resumption::undated_line_that_moves_behind_the_cursor_is_not_repeated`.
