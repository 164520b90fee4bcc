# `| json | message="…"` missed the lines that a stack trace follows

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** 2 of 10 entries with that label were found, without a warning.
- **Cause.** The filter tested the agent's message, to which continuation lines are appended.
- **Fix.** Agents compute the label with the parser that builds the entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_message_filter_misses_stack_trace.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
