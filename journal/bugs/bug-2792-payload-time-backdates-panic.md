# Bug 2792: a `panic:` took a payload's time

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** A consumer paused for 2 minutes and worked through its backlog. A later `panic:` was dated 2 minutes early, and its window had no match and no gap.
- **Cause.** The partial fix of bug 1310 made the payload's time the reference for later records. An undated line inherited it without the doubt.
- **Fix.** That change was undone. No release had it.
- **Cost.** All of [bug 1310](bug-1310-rare-parsing-regressions.md) is open again.
- **Test.** `on-call/payload_time_backdates_panic.py`.
