# Bug 904: Jaeger's tag `path` missed the logged field

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** `path=/cart` found no trace.
- **Cause.** The canonical `path` hides the logged one, and Jaeger has no leading dot.
- **Fix.** A tag with a canonical name tests both.
- **Test.** `api.test.js`: "Jaeger's tags match on any lines of one span".
