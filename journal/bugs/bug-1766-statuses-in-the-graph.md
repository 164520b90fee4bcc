# 1766: an edge whose calls ended in 503 had no errors

- **Found by** the independent test of inputs, run by a model.
- **It showed** as 3 calls and 0 errors in `graph`, and no trace for Jaeger's `error=true`.
- **Cause.** Only a level made a span an error, and access logs have none.
- **Fix.** A status of 5xx under one of `STATUS_NAMES` counts in `error_count`, in Jaeger's tag `error` and in its search. The first error still needs a level.
- **Cost.** A node of 0.4.0 sends no statuses, so its edges count as before.
- **Test.** The reproduction.
