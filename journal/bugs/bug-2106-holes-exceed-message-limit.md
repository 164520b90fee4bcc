# Bug 2106: tens of thousands of holes exceed the size of a summary

- **Found by** the second independent test of the core, run by a model.
- **Symptom.** With 40,000 holes, `search --since 7d --limit 1` exited with 1 after its timeout. The coordinator of `trace ID` received 142 MB for one line.
- **Cause.** Holes had no limit in a reply.
- **Fix.** A node names its newest 32, and joins the others into one without a path. That can mark times between old holes.
- **Test.** `faults/holes_exceed_message_limit.py`.
