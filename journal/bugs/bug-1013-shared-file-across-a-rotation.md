# Bug 1013: a shared file repeated after a compression

- **Found by** the independent test of the core, run by a model. With logrotate between two nodes' snapshots, 1,000 lines were 2,000, as `complete`.
- **Cause.** A file's identity has its inode number, so one node's source and the other's archive looked distinct.
- **Fix.** Nodes that are known to share a file also report a hash of the first 256 bytes. If it is equal for different identities, the query starts again, and both new snapshots have the same form of the file. Files that still differ then are distinct, and each counts.
- **Rejected.** Identity by content alone would merge equal logs of two agents on one machine or share. A directory's inode number needs a call that can hang, and misses hard links.
- **Second fix.** All nodes report that hash, and name the files that they first listed during the query. Only such a file can be the second form of a log, so equal banners alone cause no restart, which was bug 1121.
  The restart gives no file an owner, so it happens once and causes no gap. The test is `coverage::file_that_is_not_yet_known_to_be_shared_is_counted_once`.
- **Left.** A file of under 256 bytes that both grows and is rotated between the snapshots. Over four such files with one start. `known_issue_1013_short_shared_file_that_grows_and_is_copied_is_counted_once` is expected to fail.
- **Cost.** 8 more bytes for each file. Two to four distinct files with one start, on one machine or on network file systems, make a query run its first round twice.
- **Test.** `coverage::shared_file_that_is_copied_between_two_snapshots_is_counted_once`.
- **Third fix.** A new file reports a key for each of its starts of 1, 2, 4, … 256 bytes, and a short file the key of its longest such start, so growth no longer hides the match. Any number of files may match. Each new file
  that matches restarts the query once, and is a gap if no restart is left. Comparing directory identities was the plan, but misses hard links, and needs a key for every file. A key for each length would take 2 KB for each new file.
  The tests are `coverage::short_shared_file_that_grows_and_is_copied_is_counted_once` and those of `engine::sharing`.
- **Later.** `known_issue_1013_short_shared_file_that_grows_and_is_copied_is_counted_once` is now `short_shared_file_that_grows_and_is_copied_is_counted_once`.
