# Bug 1109: a backup changes a short rotation's ID

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** After `cp app.log.1 archive/` and a compression of the copy, the line of a one-line log had a new ID.
- **Cause.** Of two equal files, the one in the `olddir` was kept and took the ID. No step of a rotation leads back out of an `olddir`.
- **Fix.** The one outside it is kept.
- **Test.** `short_rotation_keeps_its_id_while_its_backup_is_compressed` in crates/logfiles/tests/files/lookalikes.rs.
