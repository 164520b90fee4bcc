# Bug 1304: a payload's `duration_ms` was the trace's duration

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** Requests of 10 ms were `certain` matches of `duration>5s`.

**Cause.** Any field could state a duration, and the fix of bug 1254 added those of more objects.

**Fix.** The members of an object inside a message, or after a label such as `body:`, state none.

**Test.** `a_payload_states_no_duration_of_its_trace`.

**Cost.** A duration in Monolog's context does not count, as in f0cb4ee.
