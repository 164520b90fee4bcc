# Bug 2656: the page fails a pattern whose step has a range with an excluded bound

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** `{status:[500 TO 600}}` gave a syntax error of a query that the user had not typed.
- **Cause.** The page ended the step at the range's brace.
- **Fix.** A range is one token of a step.
- **Test.** `crates/server/tests/exclusive-range.test.js`.
