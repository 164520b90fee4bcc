# Parsers and line filters read a journal entry's JSON instead of its message

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `| logfmt | status="502"` found nothing, and `|~ "(?i)time"` everything.
- **Cause.** `serve` knew only the envelopes of Docker and CRI.
- **Fix.** `unwrap_output` gives the joined `MESSAGE` of an event's entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `inputs/loki_tests_journal_entry_as_json.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
