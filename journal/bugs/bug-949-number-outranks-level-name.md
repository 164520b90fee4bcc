# Bug 949: a numeric level outranked a name

**Found by** the independent test of the fixes, run by a model. The first fix of bug 603 caused it, and no release had it.

The follow-up in [bug-603-payload-time.md](bug-603-payload-time.md) has the cause and the fix.

**Test.** `the_level_field_of_the_other_records_outranks_a_payload`.
