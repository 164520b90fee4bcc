# Bug 1300: a payload's trace outranked the line's own

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** `meta.traceId` lost to `attributes.traceId`. No release had it.

**Cause.** The ranks of bug 1247.

**Fix.** They are undone.

**Test.** `a_line_keeps_its_own_id_beside_another`.

**Cost.** Bug 1247 is open.

**Former tests.** Commit 583c2e21 replaced or removed `a_line_keeps_its_own_id_beside_another`.
