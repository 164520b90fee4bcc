# With a node pending at the timeout, `patterns` reports too many templates for 90,000

- **Found by** the independent test of the fixes to the limits, run by a model.
- **Symptom.** One paused node with ten lines made the counts of all others lossy, and the reason hid the timeout.
- **Cause.** The exact scan started only once few nodes were pending, and never after the deadline.
- **Fix.** Silent nodes do not delay that scan. If the deadline still prevents it, the reason is the timeout, and a notice has the loss.
- **Cost.** With many silent nodes, an exact scan may be wasted.
- **Test.** `limits/pending_node_makes_patterns_lossy.py` in tests/reproductions.
