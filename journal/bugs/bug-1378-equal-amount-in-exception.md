# Bug 1378: another item's equal amount in an exception was not summed

**Found by** the independent test of the fixes to parsers and queries, run by a model.

**Symptom.** In a chain of exceptions with `sku=a price=5` and `sku=b price=5`, `b` had no price. No release had it.

**Cause.** The fix of bug 1342 compared with the first value, wherever that was.

**Fix.** A value is left out only if it repeats one from a line that is no exception's.

**Test.** `pair_that_an_exception_repeats_is_summed_once`.

**Cost and attempts.** A pair that only exceptions have counts in each of them, as in f0cb4ee.
