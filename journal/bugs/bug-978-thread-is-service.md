# Bug 978: Spring Boot's thread became the service

**Found by** the independent test of the fixes, run by a model. The first fix of bug 610 caused it, and no release had it.

The follow-up in [bug-610-spring-service.md](bug-610-spring-service.md) has the cause and the fix.

**Test.** `the_application_of_spring_boot_precedes_a_thread_name_of_any_length`.
