# Bug 1295: `--follow` of a dated `path:` lost lines at a rotation

- **Found by** the independent test of the fixes to exports and followers, run by a model.
- **Symptom.** `path:*/app-2027-01-09.log` printed 347 of 400 lines across three rotations by size.
- **Cause.** The first fix of bug 1251 used the stream's path, which has no date.
- **Fix.** That of bug 1294.
- **Test.** `follow::path_filter_follows_a_dated_log_across_two_rotations_while_its_agent_is_down`.
- **Second fix.** A node also keeps each file's first default service for a follower, and the inode and time of each empty file. A new rotation was written at its stream's path if it has the inode of the empty file there.
  So was one whose name extends the stream's, if that empty file has changed, come or gone since the last request.
  The tests are `follow::service_filter_follows_a_renamed_log`, `follow::filter_follows_a_log_that_a_rename_makes_match` and `follow::path_filter_follows_an_empty_log_that_is_written_and_rotated_between_two_polls`, with the control `follow::path_filter_follows_no_new_log_beside_an_empty_one`.
- **Cost.** A follower with `service:` now has that state on each node too.
- **Left.** A rotation whose live file left no such sign between two requests: `known_issue_1295_path_filter_follows_a_log_that_comes_and_goes_between_two_polls`.
  A writer that creates `app.log.1` itself leaves the same files, and following it was bug 1294. The same holds for a copy named `app.1.log` beside a truncated `app.log`.
- **Closed.** A new file with a rotation's name and another writer's log leave the same disk, so it is an `ambiguous` gap if one of its events matches only at the live path. The test is `follow::cursors::unseen_rotation_that_matches_only_at_its_live_path_is_a_gap`.
- **Former tests.** Commit 656abe8d replaced or removed `known_issue_1295_path_filter_follows_a_log_that_comes_and_goes_between_two_polls`.
