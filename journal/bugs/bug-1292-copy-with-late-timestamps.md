# Bug 1292: the copy of a short log with its times last loses its group

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** The copy of a log under 1 KiB with `msg=… time=…`, or of one with `20270109T120000Z`, counted twice and had the default group.
- **Cause.** The messages passed for a banner's labels, and the compact form was no timestamp.
- **Fix.** A text is no banner if every line has a time, none is a build's, and there are three lines or two of one date. The compact form counts where loggers put a timestamp.
- **Measured.** Of 468 cases of formats, sizes and destinations, 24 became right and none wrong.
- **Test.** `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events` in crates/logfiles/tests/files/access.rs.
- **Former tests.** Commit 2712abe2 replaced or removed `a_file_without_a_rotations_name_inherits_a_group_only_for_dated_events`.
