# Bug 105: the client replaced a lookup's count

**Found by** the independent test of traces, run by a model. An ID of 150 traces gave "100 of 100".

**Cause.** To allow for IDs that share a fingerprint, the client set the count to the number of its records.

**Fix.** The client only raises a count, when it has returned more traces than that.

**Test.** `resumption::lookup_counts_the_traces_beyond_its_limit`.

**Cost.** None.
