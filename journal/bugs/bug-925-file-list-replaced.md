# Bug 925: another export replaced the file list of a resumed one

**Found by** the independent test of the fixes to exports, run by a model. 60,000 of 65,000 traces were `complete` after a deletion. The reverse order gave a false gap.

**Cause.** The list's key was the digest of all files, but the list had only those in the query's window. A restarted node also compared all files, and expected the first ones to be its oldest.

**Fix.** The digest is that of the list. A node without the list searches for a subset of its files with that digest, and tries the files outside the window and the latest ones first as the surplus.

**Test.** `resumption::export_of_another_window_does_not_replace_the_files_of_a_resumed_one`.

**Limit.** The search adds at most 4 million generations in each of two orders. A restarted node also cannot tell that a deleted file's lines were all returned. Both give a gap.
