# Bug 1273: an interrupted first `init` left a directory that counted as a backup

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** After Ctrl-C or a full disk in the first `init`, and a second `init`, `user add` always asked for groups. No release had this.

**Cause.** A directory with nodes but without `users` counts as a backup, and `init` created `users` last.

**Fix.** `users` and `user-groups.toml` are created before the authority.

**Test.** `directory_of_an_interrupted_first_init_is_no_backup`.

**Cost and attempts.** None.
