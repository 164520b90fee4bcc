# Bug 1168: `init` after a restore lifted the first user's limit for good

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** After the documented restore, `user add admin` asked for no groups.

**Cause.** `init` recorded the groups of the credential that it issued as known.

**Fix.** In a restored directory, that record stays marked as outdated, and `init` warns.

**Test.** `init_after_a_restore_does_not_record_the_groups_of_the_first_user_as_known`.

**Rejected.** Issuing no credential: the documented restore ends with a query as this user.
