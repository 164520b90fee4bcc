# Bug 1458: an ordinary compression gave each follower a false `gone` gap

- **Found by** the independent test of faults, run by a model. It also made `polls_return_each_match_once` fail on a loaded machine, when the indexer listed an archive before its first byte.
- **Symptom.** All lines were printed, but the node was `partial` for the whole window.
- **Cause.** An empty file that was written counted as lost unless the same listing had a new generation for it. An archive or a copy has the content of a known one, and is not listed while its source exists.
- **Fix.** Such a file is lost only if it is gone, and no archive under its name has appeared.
- **Test.** `rotation_that_starts_as_an_empty_file_is_no_gap` in the store's `cursors`.
