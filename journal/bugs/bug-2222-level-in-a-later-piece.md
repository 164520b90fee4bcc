# Bug 2222: a stack trace left a record whose level was in a later piece

- **Found by** the generated test of Loki's labels.
- **Symptom.** A container runtime split a JSON error before its `level`, and the stack trace after it was an event of its own.
- **Cause.** The framer judged the first line by its first piece.
- **Fix.** It joins the pieces of that line first.
- **Cost.** One more copy of each split first line, and a new `PARSER_VERSION`.
- **Test.** "a stack trace belongs to a split record whose level is in a later piece" in crates/server/tests/loki-labels.test.js.
