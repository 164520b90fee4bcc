# Bug 1070: an idle run's rotation takes the next one's ID

- **Found by** the independent test of the core, run by a model.
- **Symptom.** After `copytruncate`, `--follow` printed a rotation's lines again.
- **Cause.** An older rotation with only the banner was matched first, and passed for a short copy.
- **Fix.** Files that are shorter than every vanished generation like them are matched last.
- **Test.** `rotation_with_only_a_banner_does_not_take_the_id_of_the_next` in crates/logfiles/tests/files/lookalikes.rs.
