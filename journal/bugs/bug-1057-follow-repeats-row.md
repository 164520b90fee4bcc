# Bug 1057: `--follow --fields` repeated the row of a growing event

- **Found by** the independent test of the clients, run by a model.
- **Cause.** Each continuation had the columns of the whole event.
- **Fix.** It has them only if they have changed, and text output has no row otherwise.
- **Test.** `follow::row_of_a_growing_event_is_printed_once`.
