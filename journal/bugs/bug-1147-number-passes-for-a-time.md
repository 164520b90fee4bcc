# Bug 1147: equal crash reports count once

- **Found by** the independent test of the changes since f0cb4ee, run by a model.
- **Symptom.** Of three instances with the same undated out-of-memory report, only the first was searched.
- **Cause.** Any ten digits passed for a time, and two times for dated events, which prove a copy.
- **Fix.** A number must be a compact date or an epoch time from 2008 to 2039, and no whole number of MiB. A short text in which each time has another label is a banner, and no copy under an instance's name. IDs are derived as before.
- **Cost.** A copy of a log under 1 KiB whose lines all have different words before their times counts twice under a name that is no rotation's.
- **Test.** `instances_with_equal_output_count_unless_it_has_dated_events` in crates/logfiles/tests/files/lookalikes.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `instances_with_equal_output_count_unless_it_has_dated_events`.
