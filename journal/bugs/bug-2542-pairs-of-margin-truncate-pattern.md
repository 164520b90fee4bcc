# Past a million IDs, one busy gateway cuts a pattern to seconds

- **Found by** the independent test of broad joins, run by a model.
- **Symptom.** With 2.2 million pairs an hour on one node, a pattern over 40 minutes covered 11 s, and ended after 2 s of its 60.
- **Cause.** For offers, a node keeps the links of the window and both margins. Those exceeded its link memory, and a refusal removed it from the query.
- **Fix.** The coordinator takes a `budget` loss in a round on owners of IDs as a refusal, and repeats the round with filters, which the rest of the query keeps (`LinkRetries` in `stages/link_memory.rs`).
- **Cost.** One failed read of the pairs. The filters take about 1.5 bytes for each ID on each node with pairs, which are not reserved. A fleet with 0.4.0 has no fallback.
- **Test.** `owners_send_filters_to_a_node_whose_pairs_do_not_fit` in the simulation, and `traces/pairs_of_margin_truncate_broad_pattern.py` in tests/reproductions.
