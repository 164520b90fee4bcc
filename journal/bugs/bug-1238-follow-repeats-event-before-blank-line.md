# Bug 1238: `--follow` repeated an event that ends with a blank line

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A writer's buffer ended inside the timestamp after such an event. It came twice with one ID, and counted 2.
- **Cause.** The fragment joined the event, so the blank line was recorded as returned. Once the fragment began its own event, the text was shorter than the record, and passed for another event.
- **Fix.** Blank lines before a fragment are held back with it.
- **Test.** `event_is_returned_once_although_a_cut_line_had_joined_it_after_a_blank_line`.
- **Former tests.** Commit 656abe8d replaced or removed `event_is_returned_once_although_a_cut_line_had_joined_it_after_a_blank_line`.
