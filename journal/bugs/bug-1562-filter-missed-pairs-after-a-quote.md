# A `logfmt` filter missed every pair after a lone double quote

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** `status="422"` missed `no rate for 48" pallet status=422`.
- **Cause.** A regex that imitated logfmt needed balanced quotes before the key.
- **Fix.** The one `logfmt` parser skips a word with a misplaced `"` or `=` up to the next space, as Loki does.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_filter_misses_pair_after_quote.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
