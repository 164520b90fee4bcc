# Bug 975: a second report about a reused request ID

**Found by** an independent test of the fixes, run by a model. The first fix of bug 802 caused it, and no release had it.

**Symptom.** Nothing in the repository or its history describes it apart from [bug 974](bug-974-reused-request-id-links-burst.md), which has the cause, the fix and the test of both.
