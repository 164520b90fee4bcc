# Bug 1192: a burst of errors made every repetition `possible`

**Found by** the independent test of the repairs, run by a model.

**Symptom.** A proxy and an application on one node logged 6,000 failed requests, and none was a `certain` match of `times 2`. The fix of bug 1085 caused it, and no release had it.

**Cause.** That fix compared all simultaneous events of different ID fields. Unrelated requests exceeded the limit, past which copies are assumed.

**Fix.** That comparison is undone. Sampling past the limit passed this case, but would not have helped with bug 1202.

**Test.** `burst_of_linked_events_is_certain_beside_an_unrelated_equal_message`.

**Cost.** That part of bug 1085 is open again.
