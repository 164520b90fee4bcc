# Bug 1202: one unrelated line made every repetition `possible`

**Found by** the independent test of the repairs, run by a model.

**Symptom.** A job logged the same error as a request in the same second, and 20 matches lost their certainty. No release had it.

**Cause.** That of bug 1192: before the link rounds, a node cannot tell whether two IDs are of one trace.

**Fix.** That of bug 1192.

**Test.** `burst_of_linked_events_is_certain_beside_an_unrelated_equal_message`.
