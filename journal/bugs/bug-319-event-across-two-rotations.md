# Bug 319: event across two rotations

- **Found by** the independent test of log files, run by a model.
- **Symptom.** The first lines of a file were in no result if the previous file wholly continued an event and ended with an empty line.
- **Cause.** That empty line made the middle file the owner of the next continuation, although its last frame was hidden.
- **Fix.** A continuation takes the empty lines too if nothing else is left of its file.
- **Test.** `event_continues_past_a_whole_file_that_ends_with_an_empty_line` in crates/storage/tests/rotation/framing.rs.
