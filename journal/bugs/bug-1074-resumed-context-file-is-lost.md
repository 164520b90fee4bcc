# Bug 1074: a resumed `-C` search ignored the loss of a file that had only context

- **Found by** the independent test of resumed exports, run by a model.
- **Symptom.** After `sed -i` on `app.log.1`, or its deletion, lines of `app.log.2` were the context of a match in `app.log`, as `complete`. The deletion of an old log also cost context of other logs.
- **Cause.** Only files with a match were compared with the first snapshot. The fix of 1014 dropped context on the whole node.
- **Fix.** The rotations beside a file with a match are compared too. Context is dropped only within the time of a `gone` gap.
- **Test.** `resumption::edited_rotation_is_a_gap_and_is_still_read` and `deleted_log_costs_no_context_outside_its_gap`.
- **Cost.** The loss of such a rotation is a gap even if no context reaches into it.
