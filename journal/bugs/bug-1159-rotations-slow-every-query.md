# Bug 1159: rotations without a live file slow every query

- **Found by** the independent test of the changes since f0cb4ee, run by a model.
- **Symptom.** With 168 hourly files for each of 5 instances, each query took 5 s of CPU, and with 20 instances over a minute.
- **Cause.** The fix of bug 1119 ran a regex for each pair of files with one stream name, in every listing.
- **Fix.** Known files are paired by their prefix hash, and the regex runs only for files that start alike. A query takes 0.03 s of CPU.
- **Test.** `listing_known_rotations_without_a_live_file_takes_linear_time` in crates/logfiles/tests/files/lookalikes.rs.
