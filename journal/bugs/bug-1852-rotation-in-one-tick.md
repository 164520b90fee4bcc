# 1852. A rotation is outside its group if its last write and the new file are in one clock tick

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** A user of `default` read 11 to 20 of 20 rotations `pay-1.log`.
- **Cause.** A modification time equal to the live file's birth time counted as a later write.
- **Fix.** A file that is not younger than the live file needs a write more than 2 s after that one's birth. Each listing checks for that write.
- **Cost.** An instance's log that is created together with a grouped log of its name is a gap until such a write, unless its source states a group. Two tests that created both at once now date the instance's write.
- **Test.** `numbered_file_needs_the_group_until_it_is_written_well_after_the_live_file_was_created` in crates/logfiles/tests/files/access_histories.rs.
