# Bug 1121: equal banners made every query run twice

- **Found by** the independent test of edited files, run by a model. It was a regression of the fix of bug 1013, and was never released. With new such logs in each attempt, the result also had a false gap.
- **Cause.** Any two files with one start on one device counted as possible copies.
- **Fix.** Only a node that gossip or the query has shown to share a file reports those starts.
- **Test.** `coverage::equal_files_of_nodes_that_share_none_cause_no_restart`.
