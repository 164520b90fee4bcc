# Bug 1605: after a restore, a renewal gave back a removed delegation

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The renewal asked for the groups, but took the delegation from the backup's record.
- **Cause.** Only the groups' reader checked whether the record may be outdated.
- **Fix.** An outdated record with a delegation needs `--delegate` or `--no-delegate`. `init` leaves it out of a new credential for `admin`.
- **Test.** `operations::outdated_state::restored_directory_asks_for_the_delegation_of_a_renewal`.
