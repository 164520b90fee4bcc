# Bug 1050: a `--link` field's zero value linked traces

**Found by** the independent test of answers, run by a model. The fix of bug 802 caused it, and no release had it.

**Symptom.** `order_id` 0, the nil UUID or `unknown` on 300 traces put an unrelated error into all of them, as `certain` matches.

**Cause.** Only the limit of 100 traces had kept such values out, and it became 10,000.

**Fix.** Zeros and 25 usual placeholders keep the limit of 100. Past it they link nothing, and do not truncate the result.

**Test.** `a_zero_value_of_many_traces_is_no_batch`.

**Cost and attempts.** Treating them as no values was rejected: a real job 0 would silently lose its lines. A placeholder outside the list still looks like a batch.
