# Bug 979: a component's name was read as a zone

**Found by** the independent test of the fixes, run by a model. The first fix of bug 630 caused it, and no release had it.

The follow-up in [bug-630-zone-abbreviations.md](bug-630-zone-abbreviations.md) has the cause and the fix.

**Test.** `zone_abbreviations_of_all_regions_are_read`.
