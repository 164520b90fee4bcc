# Bug 1155: `--follow` repeated the lines of a shared file during rotations

- **Found by** the independent test of the core, run by a model. Six pairs of nodes each shared a log that logrotate rotated every 2 s. The follower repeated 12 and 24 lines in two runs of 40 s, and ended `complete`.
- **Cause.** Each copy or compression gives a file a new identity, which restarts a query. After six restarts a search has both copies, and an `inventory` gap. The follower took two copies in one result for clones, and its next count replaced the gap.
- **Fix.** Among the nodes with that gap, the follower holds back a file that has another node's line, with the same offset and time. If the files are distinct, the next count is higher than the fetched lines, and they are fetched again. Three runs then had no repeated or missing line.
- **Rejected.** Holding back all lines of those nodes. The gap lasts for a filter such as `(node:a x) or (node:b y)`, which would print nothing.
- **Test.** `only_an_equal_file_of_a_node_with_a_sharing_gap_is_removed` in crates/client/src/follow/repeated_files.rs. Exhausting the restarts on real agents is a race, so only the finder's script does that.
- **Former tests.** Commit 656abe8d replaced or removed `only_an_equal_file_of_a_node_with_a_sharing_gap_is_removed`.
