# The pieces of Docker's journald driver were not joined

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** A JSON record of over 16 KiB had no level.
- **Cause.** Only `_LINE_BREAK` marked a piece.
- **Fix.** `CONTAINER_PARTIAL_MESSAGE` does too.
- **Cost.** None.
- **Test.** `the_pieces_of_a_long_line_give_the_whole_line` in crates/formats/tests/formats/envelopes.rs.
