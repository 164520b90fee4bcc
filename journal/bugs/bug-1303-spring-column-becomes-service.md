# Bug 1303: a column before Spring Boot's thread became the service

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** With `--- [TRACE] [thread]` or `--- [tenant] [user] [thread]`, `service:NAME` gave an exact 0.

**Cause.** An ID could be the application. The second form equals an application and its group, which the fix of bug 1256 assumed.

**Fix.** An ID is no application, and that part of bug 1256 is undone.

**Test.** `a_group_or_a_property_hides_no_field_of_the_logger`.

**Cost.** Bug 1256 is partly open.
