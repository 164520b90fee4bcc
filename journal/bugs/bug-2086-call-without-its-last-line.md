# 2086: a crashed call joined the only call that named its caller

- **Found by** the independent test of the fixes of deletions and timelines, run by a model.
- **It showed** as a `certain` `{service:cart} > {crashed}` for an error 3 s after cart's last event, and no match for the true caller.
- **Cause.** Lines without IDs were in doubt only if their service named two callers. A call that crashes names none.
- **Fix.** With one named caller, the span is `inferred` if a line before or after the named ones lies outside that caller's events, or among those of a span that is not its ancestor.
- **Cost.** Such a callee of a caller that logs only after the call is a `possible` call. A crashed call from an ancestor, during the named caller's events, still joins that caller's call.
- **Test.** `call_trees::certain_calls_are_true_and_true_calls_are_possible` with `crash_leaves`, and the reproduction.
