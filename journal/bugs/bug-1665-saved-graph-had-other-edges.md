# A saved result had another service graph

- **Found by** the independent test of the web UI, run by a model.
- **Symptom.** The same 349 traces had 41 edges for 33.
- **Cause.** Inferred parents depend on the measured clock offsets, which were not saved.
- **Fix.** As for bug 1620.
- **Cost.** See [what a saved result keeps](../design/saved-evidence.md).
- **Test.** `traces/saved_result_has_other_graph.py` of tests/reproductions.
