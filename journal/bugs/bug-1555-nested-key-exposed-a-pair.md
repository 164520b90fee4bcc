# `| json` took a pair in the message for a label

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** `status >= 500` counted `"message":"recovered after status=500"` if a nested object had the key `status`.
- **Cause.** A regex that imitated JSON found the key at any depth.
- **Fix.** Agents compute the label with the parser that builds the entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_nested_key_exposes_message_pair.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
