# Signed durations and `NaN` passed every comparison

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** `lag > 1s` returned `-3ms`, and the minimum of -0.2, -0.003 and 5 was 5.
- **Cause.** Two regexes took them for conversion errors.
- **Fix.** `Quantity::parse` has Go's syntax, and agents convert a label with it. An aggregate sums only finite numbers, so `NaN` and infinity are groups of a further key, which `serve` merges. Without a parser, the index sums a field's numbers, and such a value is refused by name. A bound may have a sign.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_signed_duration_passes_comparison.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
