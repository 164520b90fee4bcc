# Bug 1265: a limit that an earlier release gave was lifted

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** During a rollback, f0cb4ee ran `user add bob --groups default`. Once `users/bob` was handed over, a renewal by this release gave all groups. `user revoke bob` then also asked for `--force`.

**Cause.** Credentials were copied to `user-groups.toml` only if that file did not exist. `revoke` looked only for the directory.

**Fix.** Every command records the credentials that it finds, unless the directory is a restored one. `revoke` accepts a recorded user.

**Test.** `limit_that_an_earlier_release_gave_outlives_the_users_directory`.

**Cost and attempts.** A credential that is removed before this release has run any command leaves nothing to record.
