# Bug 1627: a child's events precede its parent's first event under B3 and under inferred nesting

- **Found by** the independent test of traces, run by a model.
- **Symptom.** `spans` has checkout below gateway, but `events` has checkout's two events first.
- **Cause.** `order_events` merges by the tree of logged parents, in which such spans are one, or unrelated.
- **Status.** Open. Merging by the tree that `spans` shows was tried and undone: the script passed, but eight property tests failed. See [timeline-order.md](../design/timeline-order.md).
- **Test.** `traces/child_precedes_parent_without_parent_id.py` is expected to fail.
