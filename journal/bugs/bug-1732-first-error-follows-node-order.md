# Bug 1732: if a call starts and fails within the caller's milliseconds, the order of the nodes decides the first error

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** With Jaeger's HotROD, `--by first_error.service` blamed `frontend` for 8 of 24 failures of `customer`, without a mark.
- **Cause.** `infer_parents` sorted spans with equal extents stably, so the first node's span became the parent.
- **Fix.** A span whose ID is the trace's is the root, and errors without a proven order are all candidates, as in [bug 1405](bug-1405-first-error-was-an-unmarked-guess.md).
- **Test.** `on-call/first_error_tie_follows_node_order.py`.
