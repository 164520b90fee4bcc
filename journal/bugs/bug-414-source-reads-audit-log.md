# Bug 414: a source reads the audit log

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** A directory in `paths` read the agent's audit log, so users saw each other's queries.
- **Cause.** The check at the start compared each glob with the audit file's path alone.
- **Fix.** The walk leaves out that directory by its real path, which also covers symlinks, unless a source spells it out. Refusing such configs instead would have stopped agents that run today.
- **Test.** `a_directory_source_does_not_read_the_audit_log` in crates/insitu/tests/end_to_end/operations/changes.rs, and `only_a_source_that_names_the_private_directory_reads_it` in crates/logfiles/tests/files/access.rs.
