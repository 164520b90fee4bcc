# 2147: the start of most nodes' logs was a rise

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** `rate rose 16.9×` and `rising` where 4 of 5 nodes' logs start.
- **Cause.** The first bucket with any count ended the search for the logs' start.
- **Fix.** If most nodes have no events at all before the median start, the times before and after it are searched apart. The gaps alone cannot show that, since a deployment also starts logs on most nodes, and its rise is real. The end of a range that was not read is no rise either.
- **Cost.** One `stats * --by node` if most nodes have a late log and earlier buckets have matches.
- **Tests.** crates/server/tests/marks.test.js.
