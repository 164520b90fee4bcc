# Bug 1283: a full disk loses access groups

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** A log that was renamed while the state's disk was full had no group after a restart.
- **Cause.** Each write of the state needed a new file. Its failure was logged only at the debug level.
- **Fix.** The state and a spare file have preallocated blocks. If the usual write fails, the spare is overwritten and exchanged with the state. If that fails too, the agent warns.
- **Rejected.** Deleting a reserve file to make room. The program that fills the disk would take that room first.
- **Cost.** The state takes four times its size and 256 KiB. The reserve does not help on a file system that cannot preallocate, or once the state has more than doubled.
- **Test.** `groups_are_stored_on_a_full_disk` in crates/logfiles/tests/files/mounts.rs.
