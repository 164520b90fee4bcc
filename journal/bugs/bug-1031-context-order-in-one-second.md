# Bug 1031: the page's context swapped two files with one timestamp

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** Lines 30 to 50 came before lines 10 to 29.
- **Cause.** Files were ordered by their oldest line, and a tie by the hash of the generation.
- **Fix.** In a tie, the file that the context enters at its first line is the later one.
- **Test.** "context is in file order across a rotation within one second" in crates/server/tests/windows.test.js.
