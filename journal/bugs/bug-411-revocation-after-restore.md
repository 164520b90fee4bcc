# Bug 411: a revocation missed a credential

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a restore, all nodes confirmed a revocation, and the user still read logs.
- **Cause.** A revocation covered the serial numbers that the directory knew, and a backup lacks later ones.
- **Fix.** A revocation's number is its time, and a new credential takes the name's last revocation number. Agents of every release compare these as before. A jump in the inventory's serial number would also work, but operators read that number.
- **Test.** `operations::outdated_state::revocation_after_a_restore_covers_later_credentials`.
- **Cost.** An earlier operator's binary cannot add or revoke a name that this one revoked.
