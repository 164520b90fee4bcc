# Bug 1022: an upgrade keeps wrong fingerprints

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Files that f0cb4ee had listed kept bugs 809 and 322.
- **Cause.** The stored start of the content and the stored end of a damaged archive were trusted.
- **Fix.** In a state of an earlier release, files with a hole of 64 MiB or with damage are read anew. Raising the state's version would have lost all write times.
- **Test.** `hole_that_an_earlier_release_has_sampled_is_read` in crates/logfiles/src/stored_state/earlier_release.rs.
