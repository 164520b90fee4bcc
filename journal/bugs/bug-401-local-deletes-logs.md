# Bug 401: local deletes logs

- **Found by** the independent test of operations, run by a model.
- **Symptom.** `insitu local` wrote into, and later deleted, logs in `nodes` below `--state`.
- **Cause.** Only state inside the logs was refused, and the state of a node without logs was removed with `remove_dir_all`.
- **Fix.** `local` refuses any overlap of the logs with `nodes` or `users`, through symlinks too, and removes no directory. The index had the same mistake: it deleted any `HEX.tmp`, such as `20270108.tmp`, and now only names of its own form. Not changed: `*.tmp` in the index's `files` subdirectory is still deleted.
- **Test.** `operations::local::logs_in_the_state_directorys_own_subdirectories_are_refused`, `files_in_the_state_of_a_removed_node_are_kept`, `index_files::files_of_other_programs_are_kept`.
- **Cost.** A removed node's index stays on disk.
