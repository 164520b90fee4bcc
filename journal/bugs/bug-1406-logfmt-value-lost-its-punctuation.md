# A regex, a comparison, `unwrap` and `by` saw `7` for the `logfmt` value `7]`

- **Found by** the author of Loki's API, on a real stack's logs.
- **Symptom.** `code=~"7"` returned an entry whose label was `7]`.
- **Cause.** They tested the agent's pair, which ends before a bracket.
- **Fix.** Agents compute the label with the parser that builds the entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** "a regex sees the punctuation of a logfmt value" in `loki-clients.test.js`, and `crates/server/tests/loki-labels.test.js`.
