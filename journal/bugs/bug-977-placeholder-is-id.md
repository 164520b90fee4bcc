# Bug 977: marks such as `[FILTERED]` joined requests

**Found by** the independent test of the fixes, run by a model. The first fix of bug 609 caused it, and no release had it.

The follow-up in [bug-609-wrapped-id.md](bug-609-wrapped-id.md) has the cause and the fix.

**Test.** `brackets_and_quotes_are_no_part_of_an_id`.
