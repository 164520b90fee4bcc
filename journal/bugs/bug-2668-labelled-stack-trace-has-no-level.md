# Bug 2668: a stack trace after a label had no level

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** `level:error` missed Node's `console.error("text", error)` and Sinatra's reports.
- **Cause.** `review_level` needed a line that starts with the exception's name.
- **Fix.** An event without a level is also an error if any word of its first line is such a name, and a call's frame or one of Ruby follows.
  My first fix passed the script, but real output showed that a message of two lines still left its frames. Its later lines now join if a frame follows them, and none names an exception.
- **Tests.** The gate's inputs `level-missing-labelled-stack-trace`, and the script.
