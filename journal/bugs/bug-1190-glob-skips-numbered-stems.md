# Bug 1190: a glob skips archived rotations

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** Under `*.log`, `old/web1.1.log` was not read, without a gap. Under `web1.log` it was.
- **Cause.** The glob selected the name as a stream of its own, which had no live file in the parent directory.
- **Fix.** The stream without the number comes first, if it is or was in that directory.
- **Test.** `a_glob_reads_archived_rotations_with_a_number_in_their_stem` in crates/logfiles/tests/files/discovery.rs.
