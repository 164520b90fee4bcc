# Bug 945: a transport's level hid the shipped record

**Found by** the independent test of the fixes, run by a model. The first fix of bug 606 caused it, and no release had it.

The follow-up in [bug-606-logged-body.md](bug-606-logged-body.md) has the cause and the fix.

**Test.** `the_level_of_a_transport_hides_nothing_of_the_record_that_it_carries`.
