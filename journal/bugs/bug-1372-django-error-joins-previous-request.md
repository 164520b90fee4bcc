# Bug 1372: Django's error joined the previous request

**Found by** the independent test with real loggers, run by a model.

**Symptom.** `stats ZeroDivisionError --by status` gave 200 for every failure.

**Cause.** `runserver` logs `Internal Server Error: /path` without a header, before that request's access line.

**Fix.** After an access line without a level, Django's reports of a response start an event.

**Test.** `an_error_of_django_is_no_part_of_the_previous_access_line`.

**Cost and attempts.** That event has no `status`, since its access line is a separate record.
