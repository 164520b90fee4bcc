# Bug 1169: pairs that many nodes repeat lost a healthy node

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** With 60,000 proxy lines whose pairs 18 nodes log, the result was `truncated` with a count of 0.

**Cause.** The limit of a million links applied before equal links were merged.

**Fix.** At that limit the links are merged, and only distinct ones count.

**Test.** `links_that_several_nodes_repeat_count_once`.

**Cost.** One sort for each million links. The repeated links still cross the network, and their frames stay in memory until they are decoded.
