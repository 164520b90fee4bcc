# Bug 1327: an ambiguous value outside all traces made patterns partial

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** One line with `took=1,250ms` and no ID made `traces {took>1s}` `partial`, in some cases only without an index. No release had this.

**Cause.** The fix of bug 622 also checked events that cannot be in a trace.

**Fix.** A pattern's check needs one of its IDs.

**Test.** `an_ambiguous_value_outside_all_traces_is_no_gap_for_a_pattern`.

**Cost and attempts.** None.
