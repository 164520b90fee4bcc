# Bug 617: files without years got the wrong one

**Found by** the independent test of parsing, run by a model.

**Symptom.** Lines before a pause of eight months were a year late, and a large file's first line, a year old, counted as today's.

**Cause.** A step between lines was the shortest in either direction. A large file that seemed to start recently was not sampled.

**Fix.** Lines are in order: a step back of over 32 days is a pause, unless the clock comes back to where it was. A large plain file always gets four samples.

**Test.** `a_long_file_without_years_ends_at_its_modification_time`, in crates/storage/tests/rotation/times.rs, with three more files.

**Cost and attempts.** Four reads of 8 KiB for each large file without years, once a day. A first attempt took any return within 32 days for a clock error, and so failed the original case. A large archive whose first line seems to be in the 8 days before its modification time is sampled only if the rate of its first 256 KiB suggests 90 days or more, since sampling decodes all of it (`a_large_archive_without_years_may_start_a_year_before_its_last_days`). A burst at its start can still hide a year.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule took stale clocks at boot for pauses, and moved other lines by years. Steps are the shortest again, unless no jump forward follows or the file is sparse. Test: `stale_clocks_at_boot_move_no_other_line_to_another_year`.
