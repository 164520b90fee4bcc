# Bug 2799: `duration<` is `certain` although a child span starts before its parent's stated start

- **Found by** the [check of three assumptions](../design/check-of-three-assumptions.md), run by a model.
- **Symptom.** A parent's line states that it ran from 388 to 390 ms, and its child's lines on another node start at 100 ms. The timeline has a `duration_ms` of 638, and is a `certain` match of `duration<450ms`.
- **Cause.** `bound_from_above` in crates/join/src/trace_duration.rs sees no spans, so it takes the child's node to be enclosed.
- **Status.** Open. It is a part of [bug 1966](bug-1966-unmeasured-clock-hides-queued-work.md) that the logs decide. Not tried: no enclosure for a node whose span starts over 10 ms before its parent's stated start.
- **Test.** `traces/duration_ignores_child_before_parent.py` is expected to fail.
