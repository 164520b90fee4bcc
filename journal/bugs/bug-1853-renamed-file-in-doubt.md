# 1853. A file that needs a group by its path's doubt loses it when it is renamed

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** After `pay/attic/pay.log.1` moved to `archive/`, a user of `default` read its lines.
- **Cause.** Doubts from a path were computed for each listing, and never stored.
- **Fix.** They are stored by generation. See [the design](../design/groups-fail-closed.md).
- **Cost.** A path's hash and the groups, for each file in doubt.
- **Test.** `file_in_doubt_stays_in_doubt_under_a_later_name` in crates/logfiles/tests/files/access_histories.rs.
