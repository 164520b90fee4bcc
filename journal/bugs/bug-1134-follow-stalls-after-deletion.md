# Bug 1134: `--follow` stalled after a deletion on a busy node

- **Found by** the independent test of followers, run by a model.
- **Cause.** The third fix of 214 searched all 9 million matches in the deleted file's time.
- **Fix.** That search reads the newest 20,000.
- **Test.** `search_after_a_deletion_reads_at_most_one_fetch` in crates/client/src/follow/deletions.rs checks the request. Only the finder's script shows the delay, since that needs millions of lines and a time limit.
- **Cost.** Bug 214 is open again beyond those matches.
- **Former tests.** Commit 656abe8d replaced or removed `search_after_a_deletion_reads_at_most_one_fetch`.
