# Bug 2212: a coordinator whose clock is slewed counts more possible matches (open)

- **Found by** a model, with the clock load of the independent test of networks and clocks.
- **Symptom.** Of 3,000 requests, a coordinator whose clock was slewed by 2 s counted 1,831, and those with steady clocks 1,463 to 1,578. Before [the new bounds](../design/clock-bounds.md), it counted 2,054. No match was hidden or falsely `certain`.
- **Cause.** Slews stay in the reference clock. At chrony's default rate, every offset changes by 1.25 s between two pings, which looks like a step of both nodes of a pair.
- **Not done.** A fast slew could be removed from the reference like a step. That needs its order among the steps, which the state files do not keep.
- **Test.** The script.
