# Bug 1256: four more layouts lost a service, level, time or crash

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** Spring Boot's application group hid the service. A Serilog property became the level. A zerolog line without a message took its payload's time. An uncaught exception group joined an old `info` line.

**Cause.** The rules of bugs 610, 620, 603 and 618 did not cover these forms.

**Fix.** A third group may be the thread. A property that the template names is no level. A last field counts as if the empty message followed it. An exception group is a traceback.

**Tests.** `a_group_or_a_property_hides_no_field_of_the_logger` and `an_uncaught_exception_group_is_no_part_of_a_record_that_reports_no_failure`.

**Cost.** The parser version is raised.

**Partly open.** The rule for the third group caused bug 1303, and was undone. Test: `known_issue_1256_application_group_of_spring_boot`.

**No rule can fix the rest.** After a rotation, every line of `--- [pay] [billing] [thread]` equals that of a server with one tenant and one user. Only the lines of the `main` thread differ, and a rule on those would give one stream different services before and after its first rotation.

**Closed as ambiguous.** If the first and the third group would be an application and a thread, the event has the source's service, and the first group as its other reading. A configured `service` decides. Test: `an_application_before_its_group_is_undecided_without_a_configured_service`, which replaces the one above.

**Former tests.** Commit 85ecc94c replaced or removed `known_issue_1256_application_group_of_spring_boot`.
