# Bug 1071: a copy with a long banner counts twice

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A log under 64 KiB with 2 KB of undated text before its dated lines counts twice after `cp`.
- **Cause.** Only the first KiB is searched for dates.
- **Failed attempt.** Searching the first 64 KiB of a file that repeats another. It caused bugs 1092 and 1097, which lose lines and are worse, so it was undone. A listing does not parse formats, and so cannot tell a timestamp from a date that a job's output mentions.
- **Fix.** A new file's last timestamp proves a copy if it is the time at which the source got that line, within 10 s in some zone. A later run would have written a later time. Each new file is read once, not once for each pair.
- **Rejected.** Any date and time. A listing of files that one cron job wrote, printed by another, agrees with the clock in some zone. So the timestamp must start its line, have the year first, and have 3 to 6 decimals.
- **Left.** Other timestamps, and a source whose last copied line the agent did not see within 10 s of its timestamp.
- **Test.** `timestamp_of_the_last_write_proves_a_copy_after_a_long_banner` and `known_issue_1071_dated_lines_after_a_long_banner_prove_a_copy` in crates/logfiles/tests/files/lookalikes.rs.
