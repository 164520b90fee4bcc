# Bug 940: A second report of bug 126

An independent test, run by a model, found [bug 126](bug-126-low-half-of-request-key.md) again. That entry has the cause, the fix and the test.
