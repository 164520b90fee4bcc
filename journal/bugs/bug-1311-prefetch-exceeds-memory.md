# Bug 1311: exports took their coordinator to 529 MB

- **Found by** the independent test of resumed queries, run by a model. It was a regression of the fix of bug 1223, and was never released.
- **Symptom.** 39 nodes log 190,000 requests whose request ID is their trace ID. Six exports took 529 MB instead of 194, and their first trace 3 s instead of 0.4.
- **Cause.** The round before the fetch gathered the pairs of all winners from every node.
- **Fix.** That round is removed. Dropping the pairs of equal IDs on each node would have left other pairs unbounded.
- **Cost.** Bug 1223 is open again.
- **Test.** None measures the memory. The expected failure `known_issue_1223_line_stays_out_of_a_trace_after_its_pair_is_lost` shows that the round is gone.
