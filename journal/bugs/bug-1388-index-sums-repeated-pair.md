# Bug 1388: the index still summed a repeated pair twice

**Found by** the independent test of the fixes to parsers and queries, run by a model.

**Symptom.** `stats --value amount` was 20,000 with the index, and 10,000 without. No release had the difference.

**Cause.** The fix of bug 1342 changed only the scan. Its test had `--by`, with which such events are read from the log.

**Fix.** Events whose message has a pair several times are always read from the log.

**Test.** `index_sums_a_pair_once_that_an_exception_repeats`.

**Cost and attempts.** Those reads.
