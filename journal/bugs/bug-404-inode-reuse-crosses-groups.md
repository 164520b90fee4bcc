# Bug 404: inode reuse crosses groups

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** A rotation during a query moved a stream to another group.
- **Cause.** Groups were sets of inode numbers from three listings.
- **Fix.** There is one listing. An inode joins two paths only if their content and their stamp or birth time agree. See [the design](../design/access-groups-per-file.md).
- **Test.** `random_rotations_keep_each_line_in_its_group` in crates/logfiles/tests/files/access.rs checks rotations between listings. The race itself was checked with the find's script.
