# Bug 1235: two sources of another group opened a numbered archive

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** Bug 1225 remained if one source of the second group selected the live file, and another the archive. f0cb4ee did the same.
- **Cause.** The fix of 1225 required one source to select both.
- **Fix.** Sources with equal groups count as one.
- **Test.** `access::two_sources_of_another_group_open_no_numbered_archive`.
