# Bug 1204: a copy with an unusual timestamp loses its group

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** A copy of a log with `09.01.27 12:00:00`, whole minutes, TAI64N, or a level before each time counted twice, and had the default group after its source was deleted.
- **Cause.** The first three had passed for dated only by their long numbers, which the fix of bug 1147 ignores. That fix also took levels for a banner's labels.
- **Fix.** The first is a date. A long number counts again after whole minutes or TAI64N. A level is no label.
- **Rejected.** Whole minutes alone. Two instances can write equal lines within one.
- **Test.** `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events` in crates/logfiles/tests/files/access.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events`.
