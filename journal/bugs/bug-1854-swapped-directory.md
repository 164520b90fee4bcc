# 1854. A directory that is swapped with a symlink exposes private files

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** While a log writer exchanged a subdirectory with a symlink in a loop, 5 of 118 to 312 queries returned a line of root's file of mode 0600.
- **Cause.** The walk checked a path, and then listed and resolved it again. `O_NOFOLLOW` covered only a file's last component.
- **Fix.** Symlinks are resolved once, through descriptors, and every directory and file is then opened with no symlink in any component. See [the design](../design/symlinks.md).
- **Cost.** None that a measurement shows.
- **Test.** `names_that_are_exchanged_during_listings_expose_no_private_file` in crates/logfiles/tests/files/symlinks.rs.
