# Bug 1324: an array past the field limit is a gap for its siblings

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** With 95,000 elements in `data.ids`, `data.status>=500` and `database_ms>100` are `partial`.

**Cause.** The fix of bug 804 compares only the start of a name with the array's root object.

**Fix.** An array of scalars affects only names that start with its whole name. An array of objects does not affect a name that the event has only outside of arrays.

**Tests.** `an_excess_array_is_no_gap_for_its_sibling` and `an_excess_array_of_objects_is_a_gap_only_for_its_members`.

**Cost.** Beside an array of objects, a name with the same root that the event lacks is still a gap, since a lost element may have it.
