# Bug 1318: `compare` reaches its limit sooner on events with large arrays

**Found by** the independent test of the fixes to the cluster, run by a model.

**Symptom.** 4,000 events with 384 floats each made `compare` `truncated`, with the right row.

**Cause.** Since the fix of bug 1278, every value counts towards the 48 MiB of the sample.

**Fix.** None. The result is flagged at a stated limit, and the earlier `complete` came from ignoring values.

**Test.** None.

**Cost and attempts.** This is the cost of the fix of bug 1278.
