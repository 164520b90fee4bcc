# Bug 1105: a wildcard in `node add --source` exposed all of `log_directory`

**Found by** the independent test of overload, run by a model. The fix of bug 1002 caused it, and no release had it.

**Symptom.** With `log_directory` `/X/app`, `--source '/X/app*/public.log'` also served `private.log`.

**Cause.** The glob was compared as a literal path.

**Fix.** A glob is outside only if its components before the first wildcard, with `..` resolved, lead neither into nor above the directory.

**Test.** `init_names_a_node_whose_log_directory_is_unused`.

**Cost.** None.
