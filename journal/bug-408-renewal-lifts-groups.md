# Bug 408: renewal lifts groups

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a restore, a renewal gave a limited user all groups.
- **Cause.** Any failure to read the old credential meant no limit.
- **Fix.** `user add` asks for the groups if the credential is unreadable, or if the user is unknown in a restored directory. `node pull`, or a missing `users`, marks that. Asking for every new user was rejected, since it breaks the documented command. Left: an outdated credential in a backup is believed, and `init` makes a missing `admin` unlimited.
- **Test.** `operations::access::a_renewal_asks_for_the_groups_that_the_directory_has_lost`.
- **Cost.** After a restore, a new user needs `--groups` or `--all-groups`.
