# Bug 1511: with the index, undecided events without an ID formed one trace

- **Found by** the independent test of storage, run by a model.
- **Symptom.** `{retrying} times 2` had a `certain` match `unknown-0000000000000000`, and `{*}` counted 601 of 600 traces.
- **Cause.** The plan admitted every undecided shape, since another reading may have an ID. But only a block with undecided *IDs* is parsed, so an event that was undecided in another way gave its row's fingerprint, 0.
- **Fix.** A shape without a fingerprint is admitted by the flag that also forces the parse. All plans take their shapes from that one test.
- **Test.** `logs_with_undecided_events_give_one_answer` in the store's `equivalence`.
- **What failed.** Putting such lines into the common generator broke five tests for other reasons: gaps of two files come in another order from the index, and an undated line's time depends on when a store first saw it.
