# Bug 421: `init` after a full disk

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Every later `init` failed.
- **Cause.** The key was written, and the inventory was not.
- **Fix.** The key gets its name last. Creating an inventory beside any lone key was rejected, since that forks a cluster whose inventory was lost.
- **Test.** `operations::outdated_state::init_continues_after_it_could_not_write_the_inventory`.
- **Cost.** None.
