# Bug 1386: `compare` invented causes in a mixed fleet

**Found by** the independent test of the fixes to parsers and queries, run by a model.

**Symptom.** With `tenantId` on an agent of f0cb4ee and `tenant_id` on a new one, the baseline share was 10% for 50%. No release had it.

**Cause.** The fix of bug 1355 sent the hash of only one logged spelling.

**Fix.** It sends those of all.

**Test.** `spellings_of_a_name_are_one_field`.

**Cost and attempts.** None.
