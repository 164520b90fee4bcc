# Bug 1018: an edit dates an undated log anew

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After `sed -i`, `cp` and `mv`, or `touch -m`, all lines of a small undated log had the current time.
- **Cause.** The fix of bug 309 took any new file with the old text for another run of a job.
- **Fix.** The text is a copy if it was renamed to its path, or if it was written 60 times faster than the agent first saw it grow. A rename leaves another inode, a change time after the last write, and a directory that changed no earlier.
- **Failed attempt.** The change time alone: `sed -i` creates, writes and renames within one clock tick. Several lines that are written within 50 ms of their file's creation now count as renamed too.
- **Cost.** A job that repeats its output exactly and renames it into place, or recreates it that fast under a new inode, keeps the old time, as in f0cb4ee.
- **Left.** `touch -m` leaves the bytes, the inode and the four times that `job > job.log` with the same output leaves, and `sed -i` on one line those of `rm` and `echo`. If the agent did not see the log grow for a minute, both count as a new run.
- **Test.** `copy_that_is_renamed_over_a_log_keeps_its_times`, `log_of_many_runs_keeps_its_times_if_it_is_rewritten_at_once` and `known_issue_1018_new_modification_time_alone_keeps_the_write_times` in crates/logfiles/tests/files/undated.rs.
- **Second failed attempt.** Keeping the times whenever the bytes are the same, as f0cb4ee does. `touch -m` was then right, and `rewritten_output_has_a_new_write_time` failed: a daily job's repeated failure kept yesterday's time, which is the more common case. On ext4, `touch -m` and the rerun left the same inode, inode generation, size, blocks, access, birth and directory times, and both set the change time to the new modification time. No rule on what a listing sees can get both right.
- **inotify does not help.** On Linux 7.3, `touch -m job.log` and `echo failed > job.log` both gave `IN_OPEN`, `IN_MODIFY` and `IN_CLOSE_WRITE`. It does tell `sed -i` from `rm` and `echo`, but a watch on each directory was not built for logs of one line.
- **A gap was rejected.** One cron job that writes `ok` to its log would make each query that matches that line `partial`.
- **Last fix.** The decision table of copies-and-runs.md replaces these rules and their tests. `sed -i` is ambiguous unless the agent saw the log grow, and `touch -m` is assumption A4. `replaced_log_is_flagged_until_repeats_decides_it` and `new_modification_time_alone_is_another_run_of_a_live_file_but_not_of_a_rotation` test it.
- **Former tests.** Commit 2712abe2 replaced or removed `copy_that_is_renamed_over_a_log_keeps_its_times` and `known_issue_1018_new_modification_time_alone_keeps_the_write_times`. The list of bugs names `recorded/touch_dates_undated_log_anew.py`.
