# Bug 1966: an unmeasured clock error can move queued work into its caller's events, so `duration` lacks it

- **Found by:** not recorded. It is what the fix of [bug 2085](bug-2085-duration-trusts-unmeasured-clock.md) left.
- **Symptom.** A worker runs from 500 to 600 ms, after its caller has replied at 400 ms. Its clock is 300 ms behind, so `duration` lacks its work.
- **Cause.** An ordinary call within the caller's events gives the same lines.
- **Status.** A stated assumption. A mark would flag every such call. [check-of-two-assumptions.md](../design/check-of-two-assumptions.md) notes that a later measurement could narrow it, as for bug 2362. That has not been tried.
- **Narrowed.** A [later check](../design/check-of-three-assumptions.md) found a part that the logs decide: [bug 2799](bug-2799-child-before-stated-parent.md).
- **Test.** `traces/unmeasured_clock_hides_queued_work.py` is expected to fail.
