# Bug 1035: Spring Boot lost its service beside some threads

**Found by** the independent test of answers, run by a model.

**Symptom.** `service:payment` missed the lines from `[tomcat-handler-10000]` on, those of `[]` and `[background-preinit]`, and all of `[payment-2]`.

**Cause.** A thread's number had at most 4 digits, and each line was judged alone.

**Fix.** The pools of Spring, its servers and the JDK are threads with any number, and after any other name. The application that most of a file's first lines have is the service before every thread.

**Test.** `the_application_of_most_lines_precedes_any_thread`.

**Cost and attempts.** Any number of digits after any name was rejected: `[housekeeper] [order-123456]` would have a service.
