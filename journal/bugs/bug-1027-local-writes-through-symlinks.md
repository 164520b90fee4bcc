# Bug 1027: `local` writes through symlinks

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A symlink named `local.lock`, `agent.stderr` or `agent.pid` below `--state` had its target overwritten. An `index` link could lead into the logs.
- **Cause.** Only the top directories were resolved. The cache also deleted any `*.partial` or `*.checkpoints` in its directories.
- **Fix.** `local` refuses a link to anything but a directory, and treats a linked directory as its own when it tests for an overlap with the logs. The cache deletes only names of its own form.
- **Test.** `nothing_is_written_through_a_symlink_in_the_state_directory` and `index_may_be_a_symlink_to_another_directory` in crates/insitu/tests/end_to_end/operations/local.rs.
