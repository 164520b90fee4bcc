# Bug 1157: an undated line crossed the cursor of a resumed search

- **Found by** a model that read the code, and then reproduced on real agents. A node lost its state during an export, and a `panic:` line came twice with one ID, as `complete`.
- **Cause.** The cursor is a time. A node that has lost its write times gives a line without a timestamp another time.
- **Fix.** The client remembers the IDs of the first million lines, and drops those that a later coordinator sends again. After more lines, a resumed result that exceeds its first count is `truncated`.
- **Second fix.** A line that moved ahead of the cursor was skipped, and only the first count revealed that. As many late lines hid it, and so did any `--limit` below the count.
  The first coordinator now sends the client the lengths of the files with matches, so they survive a node's state. The next one lists a restarted node's matches ahead of the cursor. If a file has more of them within its first length than were returned, the result is `truncated`.
- **Rejected.** Returning the line would break the order. A digest of write times would flag every live log of a node that has lost its state. Lengths in the signed query would go to every node.
- **Third fix.** A file that was written within 1 s of the first snapshot was allowed one match more, since its last line may have been incomplete. Its length now ends at its last newline, for one read of 16 KiB. The test is `recorded/resumed_export_skips_undated_line.py`.
- **Limit.** Behind an incomplete line of over 16 KiB, and on a node with too many files for the lengths, only the count reveals a skipped line.
- **Cost.** Up to about 8 MB of offsets in the client, and one table lookup for each line. About 20 bytes for each file with a match. A resumption reads the keys of a restarted node's returned matches again.
- **Test.** `resumption::undated_line_that_moves_behind_the_cursor_is_not_repeated`, `resumption::undated_line_that_moves_ahead_of_the_cursor_truncates_the_result`, and as a control `resumption::undated_line_that_stays_ahead_of_the_cursor_truncates_nothing`.
