# Bug 1212: the first rotation into an olddir is not read

- **Found by** the independent test of the fixes on a fleet, run by a model.
- **Symptom.** Under `*.log` and `nocreate`, `attic/app-error.log.1` was not read.
- **Cause.** A subdirectory was searched only for the logs that its parent has now. Until the fix of bug 1180, a shared stem could hide that.
- **Fix.** The logs of the previous listing count too.
- **Test.** `the_first_rotation_into_an_olddir_is_read_without_its_live_file` in crates/logfiles/tests/files/discovery.rs.
