# Bug 1201: a late record moves the second pass

- **Found by** the independent test of records, run by a model.
- **Symptom.** One archive of daylight saving's second pass started with a record that was 400 s late. The 8 before it were dated an hour early.
- **Cause.** Any step back of over a minute between the starts of two files passed for the change of the clock.
- **Fix.** It does not if it is under half the shift from the earlier file's end, and the later file then passes that end.
- **Test.** `a_late_first_record_is_no_change_of_the_clock` in crates/storage/tests/rotation/zones.rs.
