# Bug 1361: the query that brought new labels did not find them

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** After `init` changed a label, the first `search rack:NEW` counted 0 of 300 lines, as `complete`. f0cb4ee does the same.
- **Cause.** The query spreads the inventory, and opened its snapshot while the agent was still reopening its store with the new labels (bug 1188).
- **Fix.** A snapshot is opened only once the store has the labels of the current inventory. The waiting thread gives up its slot, which the old indexer may need to stop.
- **Test.** `operations::changes::query_that_brings_new_labels_finds_them`, for limited and unlimited users.
- **Cost.** Queries wait for that reopening. If it hangs or fails, the node is missing until a reload succeeds.
