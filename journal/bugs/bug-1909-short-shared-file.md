# Bugs 1909 and 2108: a shared file of under 64 bytes

- **Found by** the independent tests of faults, run by a model.
- **Symptom.** Its line came twice in a `complete` search (1909) and in a follower (2108), if the file grew between its readers' snapshots.
- **Cause.** A file's identity hashes the first 64 bytes that it has so far.
- **Fix.** A file whose identity changes by growth counts as new, so a search compares its starts with the other nodes' short files, and starts again. A poll also lists the identity that a file had with only its first line.
- **Cost.** Such growth takes a full listing, and can restart a query as a new file does (1904). A poll has a second entry for each file with a match and a short first line.
- **Tests.** The two scripts.
