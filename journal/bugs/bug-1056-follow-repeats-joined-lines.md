# Bug 1056: `--follow` repeated lines that later joined the event before

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A poll inside a Go panic printed 11 lines for 7, or with a filter only the first.
- **Cause.** Since the fixes of 601 and 612, a later line can join two events. The follower knew the printed text only by event. The lost lines are bug 1055.
- **Fix.** The new text of an event leaves out the events that were printed from inside its bytes, and the count drops them.
- **Test.** `follow::event_that_grows_behind_another_line_is_printed_whole_and_once`.
