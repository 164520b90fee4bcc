# Bug 1968: a restored log that had regrown had no gap

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** After a restored disk snapshot, 10 absences were `certain` for a true 0.
- **Cause.** The peers' list had only each file's length and first time, which the regrown file had too.
- **Fix.** It also has the hash of the last 1 KiB. A file without those bytes at that offset does not stand for the listed one, under the same generation or another.
- **Cost.** 9 bytes for each file, and one short read of each after a loss of state. A log that is edited while its node also loses its state is a gap.
- **Tests.** `the_lost_window_has_exactly_the_histories_that_lost_a_file_with_the_state`, and the script.
