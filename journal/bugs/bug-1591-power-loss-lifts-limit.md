# Bug 1591: a power loss after `user add --groups` made the next renewal unlimited

- **Found by** the independent test of operations, run by a model.
- **Symptom.** The disk had the new record and the old, unlimited credential, which overrules it.
- **Cause.** Only the authority and the inventory were synced.
- **Fix.** Every config, record and credential of the operator's directory is synced before the command ends, with the directories that it creates. The nodes' files are written concurrently, so that they share commits.
- **Rejected.** One `syncfs` at the end waits for all other writers of the file system.
- **Cost.** `init` of 2,000 nodes takes 0.6 to 1.2 s instead of 0.4 to 0.5 s, on a busy machine. With one thread it took 13 s.
- **Test.** tests/reproductions: `operations/power_loss_lifts_user_limit.py`, which copies a mounted image.
