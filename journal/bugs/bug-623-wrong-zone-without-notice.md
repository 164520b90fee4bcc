# Bug 623: a misread zone had no notice

**Found by** the independent test of parsing, run by a model.

**Symptom.** `-0500 units` moved lines by 5 hours, and a log in UTC on a host in Tokyo had no notice if its writer flushed late.

**Cause.** The check covered only timestamps without a zone, written within 2 minutes.

**Fix.** The input is ambiguous, so the result says so. A number before the message has a notice if the time of writing fits the other reading. A delay of 15 minutes is allowed if the offset is that of UTC, or puts the line after its write.

**Test.** `a_buffered_log_in_another_zone_has_a_notice` and `a_number_that_is_read_as_a_zone_has_a_notice_if_the_time_of_writing_contradicts_it`, in crates/storage/tests/rotation/zones.rs.

**Cost and attempts.** The longer delay is not allowed for every offset: half of all idle files would have a notice.
