# Bug 1163: a sparse file without years lost one

**Found by** the independent test of parsing, run by a model.

**Symptom.** Of three lines on days 0, 150 and 400, the first two were a year late.

**Cause.** A jump back counted as a pause only among four or more short runs.

**Fix.** Three are enough if a jump forward precedes it and does not cancel it, since the middle run would otherwise be written after the file's last write.

**Test.** `a_long_file_without_years_ends_at_its_modification_time`, with two more files.

**What is left.** If the first jump is the pause, as on days 0, 250, 320 and 400, the bytes equal those of a host whose clock was stale at two boots. Reading that as a pause is bug 973. Test: `known_issue_1163_sparse_file_without_years_starts_with_a_long_pause`.
