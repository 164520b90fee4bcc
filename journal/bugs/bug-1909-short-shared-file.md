# Bug 1909: a shared file of under 64 bytes counts twice (open)

- **Found by** the independent tests of faults, run by a model.
- **Symptom.** Its line comes twice in a `complete` search, if the file grows between its readers' snapshots. A follower had the same fault, [bug 2108](bug-2108-follower-repeats-short-shared-file.md), whose fix stays.
- **Cause.** A file's identity hashes the first 64 bytes that it has so far.
- **A fix that was undone.** A file whose identity changed by growth counted as new, so a search compared its starts with the other nodes' short files, and started again. Those keys lack the inode,
  so healthy nodes whose logs had equal first lines got a gap in each query ([2775](bug-2775-growing-short-logs.md)). That needs no shared file, while this bug needs a short one that grows in the moment between two snapshots.
- **Not tried.** A file that has only grown keeps its inode, so its earlier identities could be compared in place of its starts. That needs a second kind of key in each report, and a test on clones of a share, which have equal inodes.
- **Test.** `faults/short_shared_file_counts_twice.py`, expected to fail.
