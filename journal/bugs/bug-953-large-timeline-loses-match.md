# Bug 953: The timeline of over a million events had no matched event

Found by the independent test of the first fixes, run by a model.

**Symptom.** A `certain` trace of 1.2 million events lacked even its only error.

**Cause.** The fix of 502 kept each node's first events of a step, and those beside the rare step were not among them.

**Fix.** If those events do not give the join's verdict, up to three further rounds return the events nearest to those of the rarest steps. Only the nodes that have events share their limit.

**Test.** End to end: `timeline_of_over_a_million_events_has_its_match`.

**Cost.** Each further round reads the trace again.
