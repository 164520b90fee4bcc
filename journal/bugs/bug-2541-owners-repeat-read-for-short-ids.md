# With a few 64-bit trace IDs, every owner makes every node read its logs

- **Found by** the independent test of broad joins, run by a model.
- **Symptom.** On 64 nodes with 1.28 million IDs, 900 pairs with 64-bit parents made a pattern read 15.6 GB in 20 s. Before the [work on broad steps](../design/broad-links.md) it read 5.3 GB in 6 s.
- **Cause.** Each owner asks for the parents of its 64-bit parents by itself, and those pairs are not in the index. That work had lowered the IDs of an owner from 64,000 to 20,000.
- **Partial fix.** If several ID fields are linked, an owner has 64,000 IDs again. The script reads the log 5 times in place of 15. The bug stays open.
- **Not built.** One read needs a round in which the owners return their 64-bit parents to the coordinator, or nodes that batch the owners' requests.
- **Cost.** Such a fleet has a third of the owners, up to 4 million IDs.
- **Test.** `ids_whose_parents_may_have_parents_get_fewer_owners`, and `traces/short_ids_are_read_once_for_each_owner.py` in tests/reproductions, which still fails.
