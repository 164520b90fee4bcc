# Bug 2108: a follower prints the first line of a new shared log twice if it has under 64 bytes

- **Found by** the second independent test of the core, run by a model.
- **Symptom.** If a log that two nodes read grew between their snapshots of one poll, its first line came twice, as `complete`.
- **Cause.** A file's identity hashes the first 64 bytes that it has so far, so the follower learned only in the next poll that both were one file.
- **Fix.** A poll also lists the identity that a file had with only its first line. That is a second entry for each file with a match and a short first line. A search had the same fault, [bug 1909](bug-1909-short-shared-file.md).
- **Test.** `faults/follower_repeats_start_of_shared_file.py`.
