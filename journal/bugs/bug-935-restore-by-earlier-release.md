# Bug 935: a restore by an earlier release

- **Found by** the second independent test of the operator's tools, run by a model.
- **Symptom.** After a restore with f0cb4ee and an upgrade, a renewal gave a limited user all groups.
- **Cause.** That release left no record of the restore or of the user.
- **Fix.** The first command in such a directory records its users. If a source has a group, it also marks the directory as restored, so that `user add` asks for the groups of any other name. That includes new users.
- **Test.** `a_directory_of_an_earlier_release_asks_for_the_groups_of_a_user_that_it_lacks` in crates/insitu/tests/end_to_end/operations/replaced_files.rs.
