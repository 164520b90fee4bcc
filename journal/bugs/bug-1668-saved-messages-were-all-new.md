# On a saved result, every routine message was `new`

- **Found by** the independent test of the web UI, run by a model.
- **Symptom.** All six messages were `new`, also one that occurs all day.
- **Cause.** The time before the saved window counted as searched and empty.
- **Fix.** A time that no saved result covers is a gap, so such a message is `new?`.
- **Cost.** A query that reaches past the saved windows is `partial`.
- **Test.** "a saved result cannot show that a message is new" in `analysis.test.js`.
