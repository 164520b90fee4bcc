# Bug 1213: a resumed search repeated an event of an edited log

- **Found by** the independent test of the fixes to exports, run by a model. `sed -i` changed every line during an export, whose coordinator then restarted. It had 120,001 lines for 120,000, as `partial`. Two runs on f0cb4ee were right.
- **Cause.** The edit makes a new generation. Lines with the cursor's time and node are ordered by their IDs, so they come again if the new ID is the lesser.
- **Fix.** The client has the generations of the first snapshots (see bug 1157). If the resumed result has a `gone` gap, it drops the lines of the cursor's time and node that are in another generation. Those are either new, or lie in that gap. Other files keep their lines.
- **Rejected.** Comparing paths: a rotation gives a returned line's path to another file of the first snapshot. The text cannot identify the event, since the edit has changed it.
- **Cost.** The edited log's other lines of that one timestamp are missing, inside its gap. They already were if the new ID was the greater.
- **Test.** `resumption::resumed_search_repeats_no_line_of_an_edited_log` runs an edit and its reverse, so one has the lesser ID.
