# Bug 1213: a resumed search repeats an event of an edited log (open)

- **Found by** the independent test of the fixes to exports, run by a model. `sed -i` changed every line during an export, whose coordinator then restarted. It had 120,001 lines for 120,000, as `partial`. Two runs on f0cb4ee were right.
- **Cause,** from reading only. The edit makes a new generation. Lines with the cursor's time are ordered by their IDs, so they come again if the new ID is the lesser.
- **Not built.** Dropping the lines of the cursor's time that are in an unknown generation would lose those of other files. The text cannot identify the event, since the edit has changed it.
- **Test.** `known_issue_1213_edited_line_of_the_cursor_is_returned_once` shows that the client lets such a line pass. On real agents the order of the two IDs varies.
