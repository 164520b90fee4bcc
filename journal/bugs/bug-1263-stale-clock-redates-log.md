# Bug 1263: a stale clock dates an undated log anew

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** One line that was appended while the clock was 2 hours behind moved all earlier lines to that time. The index kept the old times.
- **Cause.** Any earlier modification time lowered all write times, as `touch -d` should.
- **Fix.** If the file has also grown, only the new bytes take that time. The exception is a change time within 5 minutes after the last known write, as when a listing sees `cp -p` at work.
- **Cost.** Lines that were written under a clock that was ahead keep that time.
- **Test.** `line_that_is_written_under_a_stale_clock_moves_no_earlier_line` in crates/storage/tests/rotation/undated.rs.
