# Bug 1060: a move to another file system leaks a log

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A listing during `mv payments/app.log.1 archive/` counted both files, and the moved one then belonged to `default`. An edit of a moved log dropped its group too.
- **Cause.** A copy in another source and directory got an ID of its own, as does an edited file, and groups are kept by ID.
- **Fix.** A dated copy under a rotation's name of the same log is a copy in any source. When a dated generation vanishes, its groups pass to a whole copy that was created after its last write, and to a file at its path with the same text up to the first timestamp.
- **Left.** A copy under an unrelated name in another source has that source's group while the original exists, since a logger can write one record to both.
- **Test.** `a_file_keeps_its_group_if_a_listing_sees_it_beside_its_copy` and `a_moved_file_keeps_its_group_if_it_is_edited_but_not_if_it_is_replaced` in crates/logfiles/tests/files/access.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `a_moved_file_keeps_its_group_if_it_is_edited_but_not_if_it_is_replaced`.
