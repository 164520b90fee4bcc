# Line filters tested the CRI or Docker envelope

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `|~ "(?i)err"` found every line of stderr, and `` |= `"level":"error"` `` none of Docker's.
- **Cause.** A line filter was a regex on the bytes on disk.
- **Fix.** It tests the result of `read_line`, which is also the entry's text.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `inputs/loki_line_filter_tests_container_envelope.py` of tests/reproductions, and `crates/server/tests/loki-labels.test.js`.
