# Bug 1302: a logged object supplied the level or service

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** The second of two objects made a line `fatal`. No release had it.

**Cause.** The fix of bug 1246 took it for Monolog's.

**Fix.** No object inside a message supplies a canonical field.

**Test.** `the_members_of_an_object_inside_a_message_are_fields`.

**Cost.** Bug 1246 is open for Monolog.
