# Bug 2607: the rest of a cut line or stack trace joined an unrelated event across a hole

- **Found by** the independent test of the core, run by a model. 0.4.0 has it too.
- **Symptom.** Two rotations had each cut a JSON line, and the file between them was deleted. A search returned a line that was never written. Likewise, frames joined an event of another trace, which became a `certain` match.
- **Cause.** That of [2603](bug-2603-context-skips-deleted-rotation.md): `join_continuations` took the previous remaining file for the predecessor.
- **Fix.** It joins nothing across a recorded hole, or across a file of the stream that cannot be read and whose last write lies between those of the two files. A compressed copy of either file is no such file.
  The rest is then an event of its own, as after the retention of the oldest file. The decision is not cached, since the file may return.
- **Cost.** None for a boundary that is known to split no frame.
- **Limit.** A rotation that was deleted before the agent listed it leaves no evidence. An unreadable one is not recognized without its modification time, or for a user who may not see its path.
- **Tests.** `neither_context_nor_an_event_crosses_lost_content` and `event_does_not_cross_a_rotation_that_cannot_be_read` in crates/storage/tests/store/deleted_logs.rs,
  `faults/halves_of_two_lines_join_across_hole.py` and `faults/stack_trace_joins_event_before_hole.py`.
