# Bug 1141: a backup of two files could never sign while no agent answered

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** `init` asked to delete `copy-marker`, and then failed in the same way. The fix of bug 1115 caused it, and no release had it.

**Cause.** The marker was written again whenever it and `users` were both absent.

**Fix.** The command that writes this marker also creates `users`.

**Test.** `backup_of_two_files_signs_an_inventory_once_its_marker_is_deleted`.

**Cost.** None.
