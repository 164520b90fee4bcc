# 1868. A rotation that is a symlink is skipped in an `olddir`

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** 30 of 40 lines were `complete`.
- **Cause.** The search for rotations that no pattern matches took only regular files. So did the one for numbered names, and a symlinked `olddir` needed one of four names.
- **Fix.** All of them resolve symlinks, under the same rule of owners. A symlinked `olddir` is searched if its name suggests an archive.
- **Cost.** None.
- **Test.** `rotation_of_any_name_may_be_a_symlink` in crates/logfiles/tests/files/symlinks.rs.
