# Bug 2455: a banner hid the cut of a log with an undated end

- **Found by** the review of the fix of 2503, run by a model.
- **Symptom.** 10 lines were gone from a `complete` result without a gap.
- **Cause.** The listing had only the write time of the log's `panic:`, so no timestamp was known to be missing.
- **Fix.** When undated events start to follow a live log's last timestamp, the listing reads that timestamp once, and stores it in the unused bits of its flags.
- **Cost.** One read of 256 KiB at each such change. A timestamp that is further from the end stays unknown.
- **Tests.** `banner_in_place_of_the_lines_before_an_undated_end_is_a_hole`, and the script.
