# Bug 1806: a later revision dropped the gap of an unmeasured clock

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** A node whose clock was 4 s ahead had an `ambiguous` gap in the first revision. The final one was `complete`, from the same reply.
- **Cause.** Each pass compared the age that the node had assumed with the query's age at that pass.
- **Fix.** The coordinator keeps the time at which it first took each reply. Since bug 1801, only a node of 0.4.0 assumes such an age.
- **Cost.** None.
- **Tests.** `later_revision_keeps_the_gap_of_an_unmeasured_clock` in the simulation, and the script.
