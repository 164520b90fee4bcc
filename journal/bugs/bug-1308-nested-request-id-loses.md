# Bug 1308: a logger's nested request ID lost to a response's

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** The error lines of Semantic Logger and LoggerJSON left their requests. The fix of bug 605 caused it, and no release had it.

**Cause.** Their objects ranked as payload.

**Fix.** `named_tags` is a context object. `metadata` is often a payload, so its `request_id` outranks only a response in the same object.

**Test.** `a_nested_request_id_outranks_that_of_a_logged_response`.

**Cost.** The parser version is raised.

**Former tests.** Commit 583c2e21 replaced or removed `a_nested_request_id_outranks_that_of_a_logged_response`.
