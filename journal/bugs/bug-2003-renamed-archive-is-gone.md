# Bug 2003: an archive that was renamed after its compression gave a follower a false `gone` gap

- **Found by** the independent test of the fixes to answers, run by a model.
- **Symptom.** Exit code 3 after `savelog`, or after the kubelet's compression into a `.tmp` file. The rest of 1458.
- **Cause.** A listing saw the archive while it was empty. The next found nothing at that path, and took it for a log that was written and deleted.
- **Fix.** A vanished empty file with an archive's or a temporary name is no loss if its inode is now an archive in the same directory. Other names still are, since a log can be renamed out of its source.
- **Test.** `follow_reports_gone_after_renamed_archive.py`.
