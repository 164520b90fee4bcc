# Bug 1225: a numbered archive went to the group of a directory source alone

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** With `pay/*.log` in one group and the whole directory in another, a user of only the second read `pay/archive/app-1.log`. f0cb4ee did the same.
- **Cause.** The fix of 1216 still gave the file to any source with another group.
- **Fix.** It does so only if that source does not select the live file too.
- **Test.** `access::a_numbered_archive_needs_all_groups_of_its_live_file`.
