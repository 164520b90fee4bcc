# `--from` missed a clock that was corrected forwards

- **Found by** the independent test of traces, run by a model.
- **Symptom.** A `certain` match was missing from its own result, and the reverse order was `certain`.
- **Cause.** The guess compared offsets from two different starts.
- **Fix.** As for bug 1620.
- **Cost.** See [what a saved result keeps](../design/saved-evidence.md).
- **Test.** `traces/saved_result_ignores_clock_correction.py` of tests/reproductions, and `record::clocks::tests`.
