# Bug 2800: `duration` takes an access line to overlap its trace although the logs show otherwise

- **Found by** the [check of three assumptions](../design/check-of-three-assumptions.md), run by a model.
- **Symptom.** A trace of 965 ms is a `certain` match of `duration<100ms` if its second request is logged by another replica of the proxy, or if the access line states its exact end in nginx's `msec`.
- **Cause.** `has_two_requests` in crates/join/src/trace_duration.rs needs one node and stream, and `msec` does not refine the time.
- **Status.** Open. It is a part of [bug 2361](bug-2361-later-call-in-same-second.md) that the logs decide. Not tried: a mark for two methods within one service, and reading `msec`.
- **Test.** `traces/later_call_on_other_replica_is_taken_to_overlap.py`, also with `--msec`, is expected to fail.
