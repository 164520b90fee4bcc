# Bug 808: edits in place

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** An edit just before a compression was never found. One in a growing file was unseen until the indexer read the file again.
- **Cause.** A checked plain file passed its state on to its archive, and queries used the index of files that had changed since their last check.
- **Fix.** A query compares new archives with the index, and up to 64 MiB of changed local files. The CRC-32 in a gzip trailer is compared with the extents' combined one, which saves the decoding if the file was indexed to its end. The index in memory of a live tail has a checksum for each piece.
- **Cost.** With a 59 MiB log that grew before each query, a search took 43, 46 and 43 ms, against 19, 18 and 17 ms (medians of 21, alternating, dev builds on a busy machine). Larger and unchanged files cost nothing. A changed live tail is read again, though not parsed, and those bytes are not in a query's statistics. The first query after a compression can wait for one decoding.
- **Left.** Larger, slow or remote plain files, until the indexer has read them. An edit followed by an append leaves the same size and times as the append alone, and neither inotify nor fanotify reports the offset of a write. So only reading all of every growing file in each query would close it, which is the work that the index exists to save.
- **Test.** `edit_of_a_growing_file_is_seen_by_the_next_query`, `edit_in_the_unindexed_tail_is_seen_by_the_next_query`, `edit_before_a_compression_is_seen_by_the_next_query` and `known_issue_808_edit_of_a_large_growing_file_is_seen_by_the_next_query` in crates/storage/tests/store/host.rs.
- **Checked.** On Linux 7.3, `dd conv=notrunc` and `echo >>` give the same three inotify events, so not even the closing of the file marks an edit. A gap for each unchecked file was rejected, since every node with a large live log would always be `partial`.
- **Last fix.** The decision table of copies-and-runs.md keeps these checks. The rest is assumption A1, and `overwrites = true` decides it. `edit_of_a_large_growing_file_is_seen_by_the_next_query_with_overwrites` tests it.
