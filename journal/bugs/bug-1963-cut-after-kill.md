# Bug 1963: the newest lines are cut after a kill (open)

- **Found by** an independent test of storage, run by a model.
- **Symptom.** Lines that were returned just before `kill -9`, and then cut off, leave no gap.
- **Cause.** Growth is stored every 5 to 60 s.
- **Considered, not built.** Writing the grown lengths before each reply would pass the script, and puts a write to the state's disk into every query of a live log. A power loss, the usual cause of such a cut, would undo that write too without `fsync`.
