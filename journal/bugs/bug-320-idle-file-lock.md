# Bug 320: a writer waits for the read of an idle file

- **Found by** the independent review of the records, run by a model.
- **Symptom.** On XFS, NFS, Ceph and overlayfs, the first write to a file that was idle for an hour could wait for a `read` of the agent.
- **Cause.** Only files that had changed within an hour were read through a mapping.
- **Fix.** All files on those file systems are.
- **Cost.** A mapping for each read of old files there, which was not measured.
- **Test.** `idle_file_is_mapped_where_reads_lock` in crates/logfiles/src/file/file_system.rs. It marks a device as locking, and shows the bug only if `/bin/sh` is over an hour old. No writer was timed on those file systems for this change.
