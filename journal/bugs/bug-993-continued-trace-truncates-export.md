# Bug 993: a returned trace that logged again made a resumed export `truncated`

**Found by** the independent test of the fixes to exports, run by a model. All 480,000 traces were returned.

**Cause.** The attempt at 926 left recent matches out of the client's digest and the coordinator's list. A forgotten trace was old for the client, and recent for the next coordinator.

**Fix.** That attempt is undone, so both have every match ahead of the cursor.

**Test.** `resumption::new_event_of_a_forgotten_trace_does_not_truncate_a_resumed_export`.

**Cost.** Bug 926 is open again.
