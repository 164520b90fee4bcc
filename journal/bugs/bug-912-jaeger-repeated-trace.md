# Bug 912: Jaeger returned a trace twice

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** `traceID=TRACE&traceID=REQUEST` gave it twice.
- **Cause.** The lookups were concatenated.
- **Fix.** The first of each trace ID stays.
- **Test.** `api.test.js`: "Jaeger's search takes traceID, tag and empty parameters".
