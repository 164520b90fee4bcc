# `timeout > 1s` also tested `timeout_ms`

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** A line with `"timeout":"200ms"` and `"timeout_ms":30000` was returned.
- **Cause.** insitu's comparison with a duration also tests the name with four unit suffixes.
- **Fix.** Agents compare the label itself. Without a parser, insitu's comparison remains as the prefilter.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_comparison_tests_sibling_field.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
