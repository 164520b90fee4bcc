# Bug 1322: the object after `Slow query:` stated no duration

**Found by** the independent test of the fixes to values and files, run by a model.

**Symptom.** `duration>5s` had an exact 0 for 20. No release had this.

**Cause.** The fix of bug 1304 took `query:` for the label of a client's payload.

**Fix.** An object after that label counts again.

**Test.** `the_object_of_a_slow_query_states_its_duration`.

**Cost and attempts.** A client's `query: {"duration_ms":…}` counts too, as in f0cb4ee.
