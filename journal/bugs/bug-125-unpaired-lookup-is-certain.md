# Bug 125: With the pair's node missing, `trace REQUEST_ID` was `certain`

Found by the independent test of leads, run by a model.

**Symptom.** `traces` called the same trace `possible`.

**Cause.** A lookup gave every winner the verdict `Certain`, and took its gaps from before the first round.

**Fix.** Nodes report whether a fetched line is unpaired. The verdict and the count follow from that and from the gaps after the link rounds.

**Test.** End to end: `lookup_of_a_request_id_is_possible_while_its_pair_may_be_missing`.

**Cost.** None.
