# `unwrap` of an empty value failed the query

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** nginx's `"upstream_response_time":""` gave a pipeline error.
- **Cause.** A present, empty label counted as a conversion error.
- **Fix.** `unwrap` selects only the lines whose label is not empty.
- **Cost.** None.
- **Test.** `connectors/loki_unwrap_fails_on_empty_value.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
