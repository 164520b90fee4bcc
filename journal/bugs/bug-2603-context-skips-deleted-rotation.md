# Bug 2603: context lines skipped a deleted rotation as `complete`

- **Found by** the independent test of the core, run by a model. 0.4.0 has it too.
- **Symptom.** After `app.log.1` was deleted, `search -C 3` and `context` gave the last lines of `app.log.2` as the neighbours of the start of `app.log`, without a gap.
- **Cause.** The reader of context took the previous remaining file for the predecessor, and holes were reported only within the window.
- **Fix.** `DeletionView::find_hole` tells whether recorded content is lost between two adjacent files: it starts after the older one's first event and before the newer one's, or it is the lost end of the older one, which has no later event.
  Context ends there, and the hole is a `deleted` gap of that round even if it lies outside the window. Retention of the oldest file leaves no older neighbour, so it changes nothing.
- **Cost.** Such a result is `partial`. Context that reaches the end of a file goes through the node's deleted logs once.
- **Limit.** The agent must have listed the lost content, as for any `deleted` gap.
- **Test.** `neither_context_nor_an_event_crosses_lost_content` in crates/storage/tests/store/deleted_logs.rs, and `faults/context_skips_deleted_rotation.py`.
