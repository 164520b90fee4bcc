# 1851. A grouped log that returns under a new inode loses its group

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** After a move through rsync's hidden temporary file, a user of `default` read all 10 lines of a log of `payments`.
- **Cause.** A new file was compared only with the content of the previous listing.
- **Fix.** The state keeps hashes of each grouped content that is gone, and each new file is compared with those. See [the design](../design/groups-fail-closed.md).
- **Cost.** Up to 16,384 entries of about 120 bytes. The returned content has new event IDs, so its `deleted` gap stays.
- **Test.** `content_that_returns_under_another_inode_keeps_its_group` and `random_rotations_moves_and_faults_show_no_user_another_groups_line` in crates/logfiles/tests/files/access_histories.rs.
