# Bug 1122: the index and a scan disagreed on values past the field limit

**Found by** the independent test of the repairs, run by a model. The fix of bug 804 caused it, and no release had it.

**Symptom.** The last of 95,000 array elements matched in a scan, and gave an exact 0 with an index.

**Cause.** Only the filter scanned the object again, and the index decided from the stored fields. The test had only oversized events, for which the index read the log.

**Fix.** That scan is undone, with its test. A new attempt must first mark such events as undecided for every field in the index.

**Test.** `values_past_the_field_limit_have_one_count_and_a_notice_with_and_without_the_index` compares the index with a scan. With equal elements it passed on the undone code, so they are now distinct, and it fails there.
