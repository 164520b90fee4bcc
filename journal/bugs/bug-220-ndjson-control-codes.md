# Bug 220: NDJSON sent C1 codes to a terminal

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** U+009B and U+202E reached the terminal.
- **Cause.** JSON needs only C0 codes escaped.
- **Fix.** If stdout is a terminal, the renderer writes the others as `\u` escapes, which parse to the same text.
- **Test.** `terminal::ndjson_escapes_the_codes_that_a_terminal_would_obey`.
