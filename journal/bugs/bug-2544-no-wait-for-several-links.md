# Concurrent patterns lose a proxy whose request IDs have several traces

- **Found by** the independent test of broad joins, run by a model.
- **Symptom.** With six clients and 1.25 links for each ID, 7 of 76 results were `truncated`, with a healthy proxy `missing`.
- **Cause.** A query reserves one link for each ID. If a node needed more while other queries held the rest, it left the query.
- **Partial fix.** That of bug 2543. The first wait is for twice the memory of the node's IDs, and the second for the most that a query may wait for. A repeated round takes over the memory of the abandoned set.
- **Cost.** As for bug 2543. Up to 250,000 IDs, the coordinator sends the links, and a refusal still loses the node. That includes the first, short range of a broad query, so the bug stays open.
- **Test.** `traces/concurrent_patterns_with_retries_are_truncated.py` in tests/reproductions.
- **Measured.** Of the script's 12 results, 7 were not `complete` in each of two runs before, and 1 in each of two runs after.
