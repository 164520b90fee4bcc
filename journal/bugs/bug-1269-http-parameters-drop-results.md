# Bug 1269: two HTTP parameters dropped results

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** Jaeger's `traceID=A&traceID=B` was a 503 if B was unknown and any node was down. `nearby=true` searched for the word `true`.
- **Cause.** Each ID's empty result was an error by itself. A flag with an optional value was no switch.
- **Fix.** Only an empty list is an error, and the other traces carry the coverage. `nearby` takes `true`, `false` or a filter.
- **Test.** `links::every_output_has_the_lines_of_ndjson_once_beside_a_missing_node`.
