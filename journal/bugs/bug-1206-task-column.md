# Bug 1206: a column such as `[task-4711]` made the thread the service

**Found by** the independent test of the repairs, run by a model.

**Symptom.** `--- [Thread-3] [task-4711]` had the service `Thread-3`. No release had it.

**Cause.** The fix of bug 1160 took `task-N` for a thread in either group.

**Fix.** It does so only in the first.

**Test.** `a_thread_before_another_group_is_no_application`.
