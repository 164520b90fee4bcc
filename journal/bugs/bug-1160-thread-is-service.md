# Bug 1160: a thread of Spring Boot became the service

**Found by** the independent test of parsing, run by a model.

**Symptom.** `--- [task-1] [192.168.100.200]` and `--- [task-1] [main]` had the service `task-1`.

**Cause.** A second group of exactly 15 characters was always the console's thread, and `task-1` was no known thread.

**Fix.** Without padding, that width counts only after a name that is not padded and no known thread, and not for an address. `task-N` is no application.

**Test.** `a_thread_before_another_group_is_no_application`.

**Cost.** An application that is named like a thread is recognised only by its padded threads.
