# Bug 808: edits in place

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** An edit just before a compression was never found. One in a growing file is unseen until the file is read again.
- **Cause.** A checked plain file passed its state on to its archive.
- **Fix.** An archive is compared with the index once, like any file that has changed.
- **Cost.** One more decoding of each new archive, within the budget for rechecks.
- **Left.** The time until that comparison. An edit followed by an append leaves the same size and times as the append alone, and neither inotify nor fanotify reports the offset of a write. So only reading all of every growing file in each query would close it, which is the work that the index exists to save.
- **Test.** `edit_just_before_a_compression_leaves_the_index` in crates/storage/tests/store/host.rs.
