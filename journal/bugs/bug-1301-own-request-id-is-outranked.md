# Bug 1301: a line's own request ID ranked as an SDK's

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** `StatusCode: 500, RequestId: ID` and `response.headers.x-request-id` lost to other IDs.

**Cause.** Two ranks of bug 1246.

**Fix.** They are undone.

**Test.** `a_line_keeps_its_own_id_beside_another`.

**Cost.** Bug 1246 is partly open.

**Former tests.** Commit 583c2e21 replaced or removed `a_line_keeps_its_own_id_beside_another`.
