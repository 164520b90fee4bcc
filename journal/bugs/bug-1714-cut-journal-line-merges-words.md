# A cut after a space merged two words

- **Found by** the independent test of sources, run by a model.
- **Symptom.** Neither word beside the cut was found.
- **Cause.** journald strips the blanks that end a piece.
- **Fix.** A piece that is up to 128 bytes short of a whole KiB gets them back. A first piece that lacks exactly 3 may have lost a priority such as `<3>` instead, and gets none.
- **Cost.** None.
- **Test.** `the_pieces_of_a_long_line_give_the_whole_line` in crates/formats/tests/formats/envelopes.rs.
