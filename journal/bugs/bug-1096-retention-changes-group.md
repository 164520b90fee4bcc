# Bug 1096: retention changes an equal log's group

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** A logger wrote each record to two groups' logs. When one's rotation was deleted, the other's needed both groups.
- **Cause.** The fix of bug 1060 took any equal file with a later birth time for a copy, and each archive has one.
- **Fix.** A rotation that was seen in or beside its own live file inherits nothing.
- **Test.** `a_rotation_does_not_take_the_group_of_an_equal_one_that_is_deleted` in crates/logfiles/tests/files/access.rs.
