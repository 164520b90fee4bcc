# Bug 610: Spring Boot's service needed a thread name of 15 characters

**Found by** the independent test of parsing, run by a model.

**Symptom.** `service:payment` found 1 of 2 errors in the file layout.

**Cause.** The console's padding was the only evidence that the second group is the thread.

**Fix.** The second group is also the thread if it is named like one, or if the first is not and the second has no IDs or pairs.

**Test.** `the_application_of_spring_boot_precedes_a_thread_name_of_any_length`, in crates/formats/tests/formats/headers.rs.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule took the thread for the service before a group of the MDC. The first group must not look like a thread now.
