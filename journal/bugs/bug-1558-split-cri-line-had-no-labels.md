# A CRI line over 16 KiB had no parsed labels

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** The entry had `JSONParserErr`, also after `__error__=""`.
- **Cause.** `serve` had its own code for envelopes, which removed only the first piece's prefix.
- **Fix.** `unwrap_output` joins the pieces with the envelope parser of `formats`.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_split_container_line_has_no_labels.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
