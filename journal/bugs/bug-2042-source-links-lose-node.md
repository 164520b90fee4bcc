# A pattern past a node's link memory names that node as `missing`

- **Found by** the independent test of the fixes to the limits, run by a model.
- **Symptom.** 240,000 linked IDs with 12 MiB of `query_memory` gave the count 0, although the last quarter of the window fitted.
- **Cause.** Past the limit, the coordinator sent the links of a source step that had as many links as there were IDs. The node refused them, and a refusal removes it from the query.
- **Fix.** The coordinator compares the links with the memory that each node has reported after its wait, and moves `since` if they do not fit.
- **Cost.** None.
- **Test.** `limits/source_links_past_limit_lose_node.py` in tests/reproductions.
