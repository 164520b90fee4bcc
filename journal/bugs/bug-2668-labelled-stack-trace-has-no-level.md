# Bug 2668: a stack trace after a label had no level

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** `level:error` missed Node's `console.error("text", error)` and Sinatra's reports.
- **Cause.** `review_level` needed a line that starts with the exception's name.
- **Fix.** An event without a level is also an error if any word of its first line is such a name, and a call's frame or one of Ruby follows.
- **Tried and undone.** Real output showed that a message of two lines still left its frames, so its later lines joined if a frame followed them and none named an exception. That absorbed healthy lines up to the frames of another error (2862).
- **State.** Open for a message of several lines: `known_issue_2668_a_labelled_message_of_two_lines_keeps_its_frames`.
- **Tests.** The gate's inputs `level-missing-labelled-stack-trace`, and the script.
