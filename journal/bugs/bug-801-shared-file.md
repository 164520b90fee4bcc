# Bug 801: a file that two nodes read

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** Each line was counted and returned twice, as `complete`, with a notice after up to a minute.
- **Cause.** Only gossip compared the nodes' files, and no query used the result.
- **Fix.** Each first round reports its files' identities. On a duplicate, the client starts again with one owner for the file (see protocol.md). An owner that gossip assigns was rejected: it is unknown for the first seconds, loses the lines while that node is down or deselected, and ignores that the nodes give the file different services and labels. Removing duplicates from the replies cannot work for counts, which relays have merged.
- **Cost.** 8 bytes for each stream and each rotation in the window, from every node in every query. While a file is shared, a query runs its first round two or three times.
- **Left.** Agents of earlier releases.
- **Test.** `file_that_two_nodes_read_is_returned_once` in crates/insitu/tests/end_to_end/coverage.rs, with hard links on one machine, and `clones_that_have_diverged_are_read_by_both_nodes` in crates/cluster/src/engine/sharing.rs. No network file system was tested.
