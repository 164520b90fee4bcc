# Bug 1043: a limited user misses a moved log

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A group's log had moved to a directory of another source. While that hung or was unreadable, the group's user got 0 lines, `complete`.
- **Cause.** The gap went only to the groups of the sources that lead there. A rotation in such a directory also lost its identity, and with it its group.
- **Fix.** It goes to the groups of all files that were last seen below its path, and those keep their identities.
- **Test.** `an_unreadable_directory_is_a_gap_for_the_group_of_a_file_that_moved_there` in crates/logfiles/tests/files/access.rs.
