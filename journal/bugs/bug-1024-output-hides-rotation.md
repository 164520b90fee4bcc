# Bug 1024: new output hides a rotation

- **Found by** the reproduction of bug 1023, run by a model.
- **Symptom.** After `copytruncate`, a job wrote its undated text again. The rotation's lines were missing, `complete`.
- **Cause.** The rotation was younger than the live file and a prefix of it, like a copy.
- **Fix.** A file that holds a known generation is no copy of content that was written after it.
- **Test.** `output_after_a_copytruncate_does_not_hide_the_rotation` in crates/logfiles/tests/files/undated.rs.
