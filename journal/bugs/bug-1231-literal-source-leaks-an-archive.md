# Bug 1231: a source of only the live file opened a numbered archive

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** With `*.log` in a group and `app.log` in none, a user without the group read `archive/app-1.log`. It was never released.
- **Cause.** The fix of 1226 claimed the file only if another source matched its whole name. A literal path reaches it by its stem.
- **Fix.** Any source with other groups in the two directories causes the claim.
- **Test.** `access::a_source_of_only_the_live_file_opens_no_numbered_archive`.
