# Bug 1385: a body with winston's default members supplied a trace ID

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** `invalid request body {"service":…,"env":…,"traceId":…}` joined the client's trace. No release had it.

**Cause.** winston merges its members into a logged object, so the fix of bug 1255 took the body for the context.

**Fix.** The object counts only if the line has no ID yet, and its IDs, time and service are all among the logger's usual members.

**Test.** `a_body_with_the_default_members_of_winston_supplies_no_id`.
