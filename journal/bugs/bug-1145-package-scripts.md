# Bug 1145: the package's scripts failed on a mount point or an existing group

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** `dpkg --purge` left the private key if `/var/lib/insitu` was a volume. `dpkg --install` failed if the group existed without the user.

**Cause.** `rm` fails on a mount point, and `useradd --user-group` on an existing group.

**Fix.** The credential is removed first, and an emptied state directory is no error. An existing group is used.

**Test.** `purge_removes_the_credential_if_the_state_directory_is_a_mount_point` and `installation_uses_an_existing_group`, with mocks of those commands.

**Cost.** None.
