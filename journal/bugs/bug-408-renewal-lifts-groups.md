# Bug 408: renewal lifts groups

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a restore, a renewal gave a limited user all groups.
- **Cause.** Any failure to read the old credential meant no limit.
- **Fix.** `user add` asks for the groups if the credential is unreadable, or if the user is unknown in a restored directory. `node pull`, or a missing `users`, marks that. Asking for every new user was rejected, since it breaks the documented command.
- **Second attempt.** Another test got all groups by removing `users/NAME`, by cutting the credential, and from a backup with an older credential. `user-groups.toml` now records each user's groups, `node pull` empties it, and a credential without a grant is damaged. `init` still makes a missing `admin` unlimited, since that goes to the holder of the authority's key. A directory that f0cb4ee restored has no trace of its lost users: see the known issue 935.
- **Test.** `operations::access::a_renewal_asks_for_the_groups_that_the_directory_has_lost`, and the two `renewal_` tests of `operations::outdated_state`.
- **Cost.** After a restore, each user's next credential needs `--groups` or `--all-groups`.
