# Bug 1126: the search for constants lost a healthy node

**Found by** the independent test of the repairs, run by a model. No release had it.

**Symptom.** With 20 job IDs in each of 15,000 traces and an unrelated constant, the count was 0 and a node `missing`.

**Cause.** The rounds of bug 1098 had 16,384 parents, whose children exceeded the limit of a reply.

**Fix.** The first round has 512 parents. Each further one is sized from the previous reply, for half that limit.

**Test.** `search_for_constants_allows_for_many_children_of_each_trace`.

**Cost.** Traces with over 512 children each on one node, or a few with far more than the sample, still exceed a reply. The result is flagged.
