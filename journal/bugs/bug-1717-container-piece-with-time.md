# A piece that started with a timestamp split its line

- **Found by** the independent test of sources, run by a model.
- **Symptom.** The error lost the trace ID at its end.
- **Cause.** The tag `P` was trusted only if both pieces had one time, as Docker's have.
- **Fix.** It is also trusted within 50 ms, in CRI and the journal.
- **Cost.** None.
- **Test.** `the_pieces_of_a_long_line_give_the_whole_line` in crates/formats/tests/formats/envelopes.rs.
