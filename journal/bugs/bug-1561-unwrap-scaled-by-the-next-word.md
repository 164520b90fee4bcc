# `unwrap` multiplied a `logfmt` value by the unit in the next word

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** `took=2 s` and `took=3 s` summed to 5000.
- **Cause.** The agent's field includes the unit, and `--value` converts it to milliseconds.
- **Fix.** Agents compute the label with the parser that builds the entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_unwrap_scales_by_next_word.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
