# Bug 1041: a split line has a wrong location

- **Found by** the independent test of the core, run by a model.
- **Symptom.** For a second after a rotation had split a line, an event's text was not at its offset, and a search had a false `gone` gap.
- **Cause.** The continuation's offset left out the rotated file's last line until that file had been idle for a second.
- **Fix.** A file with a continuation is always read to its last byte.
- **Test.** `line_that_a_rotation_splits_is_one_event` in crates/storage/tests/rotation/framing.rs.
