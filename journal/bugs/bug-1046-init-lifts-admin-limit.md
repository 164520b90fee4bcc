# Bug 1046: `init` lifted the limit of the user `admin`

**Found by** the independent test of operations, run by a model.

**Symptom.** After `users/admin` was removed, the next `init` issued an unlimited credential and overwrote the record of the limit.

**Cause.** Without a credential file, `init` ignored `user-groups.toml`.

**Fix.** It uses the record.

**Test.** `init_keeps_the_limit_of_a_first_user_whose_files_were_removed`.

**Cost.** None.
