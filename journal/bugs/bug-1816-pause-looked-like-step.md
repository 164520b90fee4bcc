# Bug 1816: a paused coordinator counted matches that no other had

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** After a pause of 5 s of the coordinator's machine, it counted 20 `possible` matches, and the others none.
- **Cause.** The boot time stood still, so the right wall clock afterwards looked like a step, which then went into the reference clock.
- **Fix.** If the offset to a peer is the same on both sides of such a step, and that peer states that its own clock did not move, the step is discarded.
- **Cost.** It needs one steady peer that runs this release.
- **Tests.** `pause_of_the_coordinator_is_no_step_of_the_reference`, and the script.
