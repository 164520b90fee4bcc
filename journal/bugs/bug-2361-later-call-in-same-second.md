# Bug 2361: a later call whose access line has the whole second of the other events is taken to overlap them, so `duration` lacks up to a second

- **Found by** the independent test of saved results and durations, run by a model.
- **Symptom.** An API logs at 10 and 20 ms, and nginx logs `request_time=0.020` in the same second, for a webhook at 970 ms. `duration` lacks that call.
- **Cause.** The bytes equal those of nginx proxying the request itself.
- **Status.** A stated assumption. Marking it would mark every proxied request. That test tried to break the argument of [bug 2083](bug-2083-duration-of-a-trace.md), and could not: see [check-of-two-assumptions.md](../design/check-of-two-assumptions.md).
- **Narrowed.** A [later check](../design/check-of-three-assumptions.md) found a part that the logs decide: [bug 2800](bug-2800-second-request-taken-to-overlap.md).
- **Test.** `traces/later_call_in_same_second_is_taken_to_overlap.py` is expected to fail.
