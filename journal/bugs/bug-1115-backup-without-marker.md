# Bug 1115: a backup without `copy-marker` passed for the original

**Found by** the independent test of backup and restore, run by a model.

**Symptom.** The documented backup of two files signed a conflicting inventory while no agent answered. The backup of an upgraded directory lifted a user's limit.

**Cause.** A directory without the marker was no copy, and only a change wrote the marker.

**Fix.** Every command that checks the directory adds a missing marker. Without `users`, it is one that marks a copy.

**Test.** `backup_without_users_or_of_an_upgraded_directory_is_a_copy`.

**What is left.** A snapshot equals the original. Test: `known_issue_811_unrecognised_backup_forks_the_inventory`.

**Later.** `known_issue_811_unrecognised_backup_forks_the_inventory` is now `known_issue_1962_unrecognised_backup_forks_the_inventory`.
