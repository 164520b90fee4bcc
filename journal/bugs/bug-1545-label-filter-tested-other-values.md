# A filter on a parsed label passed for any value or spelling of the field

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** 8 of 8 filters on a repeated or similar key were wrong.
- **Cause.** The filter tested all values of all spellings, and the entry showed the last of a repeated JSON key.
- **Fix.** Agents compute the label with the parser that builds the entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_filter_tests_other_values.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
