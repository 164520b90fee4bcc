# Bug 1216: a numbered archive left its access group

- **Found by** the independent test of the repairs, run by a model.
- **Symptom.** With `pay/*.log` in a group and a directory source in none, a user without the group read `pay/archive/app-1.log`, and the group's user did not. f0cb4ee did the same.
- **Causes.** The fix of 1214 gave up the rotation whenever any other source selected its name. And where the file might be a stopped instance's, the group made no claim at all.
- **Fix.** Only a source with another group takes the file. A file that may be an instance's needs the group too, so other users get a gap.
- **Tests.** `access::a_numbered_archive_keeps_its_group_beside_a_source_that_selects_everything` and `access::an_archive_that_may_be_another_instances_needs_the_group_of_its_log`.
- **Cost.** In the second case, a user needs both groups until `paths` names the archive.
