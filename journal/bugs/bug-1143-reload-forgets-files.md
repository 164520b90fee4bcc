# Bug 1143: a mistyped glob erases groups and write times

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** After a file was outside all sources for 3 s, it had the default group, and undated lines had a new time. A log that was renamed and compressed during a rollback lost its group too.
- **Cause.** The state dropped each generation that a listing lacked. After a rollback, it matched only IDs and inodes.
- **Fix.** It keeps the identities of vanished files that had a named group or no dated events, without their text. A file with that inode, creation time and content takes one over. After a rollback, a file inherits the groups of a vanished one with the same first dated events.
- **Rejected.** Checking whether an unlisted file still exists. That would block on the hung mount for which its source was removed.
- **Cost.** The state file has a new last section, with the last 1,024 such identities, or as many as one listing has lost. Earlier releases ignore it.
- **Test.** `a_file_that_no_source_reads_for_a_while_keeps_its_group` in crates/logfiles/tests/files/access.rs, `log_that_no_source_reads_for_a_while_keeps_its_times` in crates/logfiles/tests/files/undated.rs, and `log_that_moves_to_a_new_inode_during_a_rollback_keeps_its_group` in crates/logfiles/src/stored_state/earlier_release.rs.
